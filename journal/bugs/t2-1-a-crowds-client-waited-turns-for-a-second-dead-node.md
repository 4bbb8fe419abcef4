# t2-1. A crowd's client waited for seconds at a second dead node

**Found by** a model that tested the day's changes. It came with [501](../501-a-crowd-waits-its-turn.md), and was never released.

**How it showed.** A leader and a follower froze together, among 4,200 connections. The other three had a leader within 100 ms, but calls took up to 13 s, and some writes ended as `Unknown`.

**The cause.** A client that had called one node silent on its own word took a second quiet one for busy, for up to two turns. It asked no third, so it heard neither of the new leader nor whom to avoid.

**The fix.** It pings three idle nodes, at most once in a turn. Any prompt answer from another node ends that patience. The slowest call of a client with homes took 82 ms, against 6,000 beside it.

**The cost.** In the model of a surge, thousands of clients are served 83% of the capacity, against 88 and 95%. It was 70% for 2,000 until the pings also waited for as long as any node had lately been slow.

**The test** is TestOneOfACrowdAsksAThirdNodeWhenTwoAreQuiet.
