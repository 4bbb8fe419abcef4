# 66. How the Go client goes round a bad node

## The problem

Nodes now replace a silent leader in about 25 ms. The client still waited E/4 and then E/2, separately in each group
([18](18-client-after-a-lost-leader.md)). That is the whole wait when the leader is cut off from clients only, and much of it in a large cluster,
where the client has no connection to a follower that could push the news. Spread reads kept going to a slow follower.
And in an outage each request had its own backoff, each tick visited them all, and each could start a dial.

## The design

**One monitor for a client** (`settle/monitor.go`). Every 3 ms while there are requests, it reads a few counters that the connections keep anyway.
A node that owes replies and has been quiet for 6 ms is pinged. It is *silent* when the ping has waited 10 ms more than the link's longest recent gap.
`suspect-after` is the floor and E the ceiling. A poll that comes late counts for 6 ms at most, and a node counts as heard while the client is
busy with its replies. Groups get an immutable copy at each change, so requests share no lock.

**A suspicion moves nothing by itself.** New requests go round the node at once. Those that it holds move only when another node has answered a `LOCATE`
and the first is still silent. So a client that is stalled or cut off makes no copies, and neither does a distant one that was merely early.

**Nodes say whom to avoid**, in a push. A ping cannot show that a node has lost its peers, is slow towards them, or is catching up. A node that avoids most
of its neighbours names itself instead. The client believes that, or two nodes about a third. An avoided follower loses its spread reads, and regains them over 2 s.
An avoided leader keeps its requests, but after 8 ms without an answer the client asks a follower who leads.

**One backoff for a group, and one for a node.** While no node is usable, requests wait without timers. Every 4 to 25 ms one of them tries a node, and
its success or a new leader frees the rest. Only the monitor dials a dead node, at most 50 ms apart. `no-leader` now makes the client try another node, since a node that is cut off says it at once.

**Connections.** A follower gets one connection, whatever `Options.Connections` says, and loses it when idle. A command never waits for a dial while another connection to the node works.

## Options not taken (argued)

- **A standing connection to a follower, or a second one for pings.** Either doubles a gateway's connections, and a dial after the suspicion proved quick enough.
- **Asking a follower after any 10 ms without progress.** It needs no push, but every slow sync would open connections.
- **The nodes' monitor, in the client.** It pings every 5 ms and compares neighbours. Replies already show that a busy link lives, and a gateway may use only one node.

## Measured

One machine of 32 cores, shared with other work (load 30 to 110), so only large differences count. "Before" is the old client against the same nodes. "After" mostly predates the two changes to the wait that are described below.

| Slowest write/read in ms, worst of four; 20 nodes, 60,000 operations a second | Before | After | Usual, in the later run |
|---|---|---|---|
| Frozen | 81/84 | 38/42 | 9/9 |
| Cut off from peers | 76/67 | 50/41 | 15/14 |
| Its packets are lost | 63/61 | 68/66 | 18/24 |
| Cut off from clients (after: worst of six) | 203/179 | 68/63 | 22/22 |

| Spread reads, five nodes, worst of two: the slowest read, and the worst second's p99 | Before | After |
|---|---|---|
| 80 ms of delay | 298, 247 | 73, 14 |
| Stopped for 70 ms of every 100 | 89, 75 | 44, 10 |
| 5% loss | 463, 244 | 110, 11 |
| Back after 1 s | 30, 20 | 27, 18 |

- With TLS, 20 nodes and 2,000 connections, a frozen leader cost 385 ms before and 39 after, in one run each. The client ended with 3,726 sockets before, and 2,503 after, of which 500 were to the new leader.
- With every node dead, at 30,000 operations a second, the generator and its client took 3.0 to 3.7 cores before, and 0.3 to 0.4 after. In service they take 0.5 to 1.2.
  The last answer came 294 to 748 ms after the restart before, and 257 to 712 after, in four alternating runs.
- False suspicions: at twice what five cores could serve there were 11 in 7 s, and 1,645 of 5.4 million attempts were asked about. A client that shared one core with four busy loops had none.

## What we got wrong

- The wait first grew with the longest recent *reply*. That includes the commit, which a ping does not wait for. In three alternating runs, a cut from clients cost
  reads 32 to 72 ms over the usual that way, and 23 to 37 with gaps. Writes did not differ beyond the noise. The price was false suspicions under overload: 3 had become 11.
- A gap at first counted in full. But when a cut heals, TCP revives one direction up to 200 ms before the other, and the next fault then cost 198 ms. Now one gap can only double the peak.
- We expected less code. There are about 570 lines more: the old detector was small because it did none of this.

## Left

- One stuck connection among several to a node gets no new commands, but those that it holds wait for TCP.
- After a cut, the client returns to the leader only when TCP retransmits: 0.8 s after a cut of 0.7 s. Followers forward meanwhile.
- With the final code, five nodes, 150,000 operations a second and a load of about 100, four kinds of six met usual + 50 ms. A leader whose outgoing packets were lost cost 89 ms
  against a usual 29, and one whose incoming packets were lost 107 against 32. How much of that was the election was not measured.
