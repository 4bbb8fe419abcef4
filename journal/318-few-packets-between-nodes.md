# 318. Few packets between nodes

## The problem

On [fifteen servers](257-homes-on-fifteen-servers.md), a server could not pass about 50,000 packets a second. We expected 14 peers to take much of that.

**That guess was wrong twice.** Fifteen nodes whose zones are dealt in turn are founded as three cells of five, so each has four peers. But it has only 21 groups, and the pacer wanted 24 before it let work gather for 3 ms.
So those servers ran at an intake of 1 ms or none, whatever their load.

Nodes that were named zone by zone had 8.7 peers on average. A founding now lets the zones take turns, if the nodes are a multiple of the replicas. Later moves go by load, and wear the cells down.

## Four changes

1. **Many commands are a reason to gather,** if they are for three groups or more: 60,000 a second for the intake of 3 ms, and 175,000 for writes with every second one. 5,000 of them must be writes, or gathering would save no entries, and only slow a closed loop of readers. A lone client and a hot group have no pace, as before.
2. **Routine messages share the data lane.** Those are acknowledgements, index requests and their replies. The next of its kind makes each needless, so a lane that stops costs them 10 ms, after which they take the control lane again. They also do while the lane has a queue. Votes, heartbeats and pings never move.
3. **Answers to checks go with the round's frame,** where [123](123-checks-answered-on-arrival.md) sent them at once.
4. **Frames wait for the turns that are under way,** for 0.5 ms at most, unless a control lane has a message.

The last three apply only at an intake of 3 ms. Nothing changes in the format, so nodes of 1b9dac7c understand them.

## Measured

One cell, which is five nodes with 21 groups, at 600,000 operations a second on a quiet 32-core machine. One run of 2 s each, and each row adds to the one above. Packets are thousands a second that a node sends its peers: with data, and TCP's bare acknowledgements.

| | At leaders: packets | Cores | Write; read median, ms | 30 clients with homes: packets | Cores | Write; read median |
|---|---|--:|---|---|--:|---|
| Before | 13.1 + 4.6 | 9.5 | 8.8; 5.9 | 21.3 + 7.1 | 15.4 | 10.0; 7.1 |
| 1, and [319](319-one-entry-for-all-homes.md) | 5.2 + 2.3 | 5.2 | 8.3; 5.2 | 12.2 + 4.6 | 8.2 | 12.9; 8.8 |
| 2 | 4.7 + 2.1 | 5.2 | 8.4; 5.2 | 11.0 + 4.2 | 8.5 | 13.2; 8.6 |
| 3 | 4.0 + 1.9 | 5.4 | 8.7; 5.8 | | | |
| **4** | **3.9 + 1.9** | **5.4** | 8.6; 5.9 | **5.2 + 2.3** | **7.3** | 13.2; 9.2 |
| 3, with rounds of 1 ms in place of 4 | 3.7 + 1.7 | 5.3 | 10.4; 7.0 | 8.2 + 3.1 | 8.8 | 13.5; 9.3 |

Packets fell to a third and to a quarter, and the cores to about half. With homes, that costs a write 3 ms at the median, and a read 2.
With 64 groups, 470 clients in a closed loop were served 641,000 a second before, 796,000 with the first change and 319, and 862,000 with all. A core-second served 45,000, 55,000 and 64,000.

| Not built | Why |
|---|---|
| One connection for both directions, so that data carries TCP's acknowledgements | It would save the remaining third. But each end judges a lane, and replaces it, by itself. |
| Sharing at a light load | There a round trip is worth more than a packet. |
