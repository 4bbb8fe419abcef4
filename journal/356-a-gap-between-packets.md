# 356. A gap between packets

## The problem

Fifteen servers refused a tenth of the sale from 470 clients, with half of their cores idle ([355](355-where-the-time-goes.md)). A server then received 58,000 packets a second from clients, sent them 43,000, and exchanged 11,000 each way with its peers.
I had guessed that the peers' rounds made most of them. Packets here are the median server's, at 2.4 million operations a second on 5 million keys, with TLS, and with clients that know their zones.

## Which packets matter

One run changed fixed waits every 6 s, twice round. Refusals are of each setting's last 4 s, so some belong to the setting before.

| Between a client's packets, and the node's rounds, ms | Client packets in; out, thousands | Median write, ms | Thousands refused |
|---|---|---|---|
| As it was | 57, 60; 43, 43 | 141, 138 | 1,317; 836 |
| Only longer rounds: 2 | 57, 53; 35, 34 | 95, 81 | 1,410; 658 |
| Only 12 for clients | 25; 17 | 40 | 22 |
| 8, and 2 | 27, 34; 19, 24 | 44, 68 | 0; 126 |
| 12, and 1 | 21, 20; 15, 14 | 42, 41 | 0; 0 |
| 20, and 2 | 17, 18; 12, 14 | 48, 42 | 0.04; 0 |
| 20, and 4 | 15, 14; 12, 10 | 60, 57 | 31; 0 |

So the clients' packets are the limit, and 12 ms of waiting saves 100 ms of queue. Anything from 12 to 20 does about as well.

## The design

| Option | |
|---|---|
| A fixed budget of packets for a node | It would add 13 ms on a network that can carry ten times as many. |
| The client waits for a share of its own round trip | The wait feeds its own measure, and the node's replies would not follow. |
| **The node names two thirds of what a request takes inside it,** up to 20 ms, or [more among hundreds](357-homes-for-hot-groups-and-weak-hosts.md#an-overload-that-fed-itself) | That time includes round trips to peers over the same link, and no waiting for a gap. |

The client and the node both keep that gap, from 16 clients on and in full from 128. Questions about writes, cancellations, pings and news pass it. So do 32 commands or replies, and a reply that no other can follow.
A client allows twice the gap before it pings a quiet node, so it notices a silent one that much later.

## Each part

These hosts were far worse: four servers lost 29 to 41% of their time, and every setting was overloaded. One run, as above.

| | Client packets in; out | Thousands refused |
|---|---|---|
| Only the client waits | 42, 42; 35, 34 | 2,960; 2,946 |
| …and pings later | 41, 41; 35, 35 | 2,267; 2,662 |
| …and the node's replies wait, without the later ping | 34; 23 | 1,144 |
| All three | 47, 28; 25, 18 | 1,769; 728 |

**Clients still sent several packets in each gap.** I took them for pings, and was wrong: with the later ping, a count showed 5 a second in a client's 600 packets, and 20 to 90 searches for a leader.
The client judged how soon a packet would fill by a reply time that was capped at 48 ms, so it hurried just when the node was slow. It now uses the real time. The other cause was hot groups, which left their homes ([357](357-homes-for-hot-groups-and-weak-hosts.md)).

With those mended, on the same machines:

| The gap, as a share of a request's time | Client packets in; out | Median write, ms | Thousands refused |
|---|---|---|---|
| None | 48; 33 | 192 | 2,278 |
| A third | 23, 23; 17, 17 | 49, 48 | 0; 0 |
| Two thirds, in its three last turns | 19, 19, 18; 13, 14, 13 | 47, 49, 48 | 20; 258; 0 |
| Four thirds, after the turn without one | 18; 12 | 45 | 167 |

The share hardly matters there, since a slow network soon reaches the cap. Two thirds leaves more room.

One test changed: the push `clients` has a second number.
