# 527. Heartbeats wait for the round

**Problem.** A busy node's frames [wait up to 0.5 ms](318-few-packets-between-nodes.md) for the turns that are under way, unless a control lane has a message. All shards tick together, and each has heartbeats.
So at each tick, and again for the replies, every shard's turn sent its own frames in both lanes. Packets are what real servers lack.

Thousands of frames a second from all five nodes, with 470 clients on a quiet 32-core machine. The variants took turns every second within one run.

| | 64 groups, 900,000 a second | Read median, ms | 21 groups, 800,000 | Read median |
|---|--:|--:|--:|--:|
| As it was, in two variants | 19.9; 19.8 | 17.2; 16.6 | 18.7; 18.9 | 13.1; 13.2 |
| **Heartbeats and their replies do not end the wait** | 15.7 | 17.2 | 17.3 | 13.2 |
| …which lasts up to 2 ms | 13.8 | 18.2 | 17.0 | 13.1 |
| [They share the data lane](patches/527-heartbeats-in-the-data-lane.patch) | 13.8 | 16.8 | 16.4 | 13.2 |

The second row is kept. A heartbeat may leave 0.5 ms later; votes and all other control messages still wait for nothing.

The last row saves more. But a sender counts a lane as flowing while the receiver's kernel takes its bytes, so in an overload an idle group's heartbeats could wait behind megabytes (argued).
