# A control plane that grows with the change

## The problem

`verdict bench fleet` was written first, and run on 7ce2934a on a quiet 32-core machine, with the data in memory:

- 240 nodes took 41 s to join 80. They made 242 maps, which travelled at 186 MB/s. There were 127 elections, and 90 writes failed.
- 1,000 nodes could not be founded. `init` got `EOF`. One thread had 1,000 calls under way, and encoded the charter for each; we take it that a listener's 5 s for a handshake ran out.
- While 64 groups moved, half of the controller's time went to asking the nodes: 18% to dialling, and 15% to encoding.

## The design

**A map travels as a difference** (`server/mapdiff`), if the sender still has the receiver's version. It keeps 16. A digest of the result decides whether the difference is taken; if not, the whole map follows.

**A new leader makes no map.** The controller's next question to each node names the groups with new leaders, once (`server/hints.go`). That takes a round or two, where a map waited up to 10 s.
The map keeps its fields for the term and leader, because `TOPOLOGY` has that form. They are brought up to date only when a map is written for another reason.
A node gets only the lists of successors that name it. Differences and the end of maps for leaders need level 9.

**The controller keeps its connections.** A kept connection that turns out closed is replaced within the call. That also covers 7ce2934a, which closes after one answer, so this needs no level.
Other calls still dial: not all can be repeated, and a stale connection would make `status` call a node down.

**A member commits all waiting enrolments in one map** (`server/enrolments.go`). Each is judged by the map with the earlier ones in it. The call back to a replacement stays between the read and the swap, and those of a batch go together.
An applicant makes one application a second, first at the lowest address that answers. An edit that meets a conflict waits for a random time.

**`init` calls 128 nodes at a time,** and encodes the charter once. If a node does not answer, the error names a node that is founded already.

**Hubs depend on only the two highest bits of the number of nodes.** Otherwise nodes that join together, with different maps, would choose different hubs. Not measured by itself.

| Option | Result |
|---|---|
| Batches at each member alone | 30 nodes joining 10 made 17 maps, where they had made 30, since eight members each had a batch. With the applicants preferring one member, 3. |
| A version on each record, in place of kept maps | Argued. A sender that has skipped the receiver's version misses a record that changed and changed back. |
| Leaders told to all for a few rounds | Argued. A node that misses those would name a dead leader in `CLUSTER SLOTS` for good. |
| Founders need not ask each group for its members | Argued. It would end the last cost of nodes times groups, but changes the rule for rejoining. |

The placement group still stores each map whole, and each node still saves it whole.

## Measured

At an eighth of the size on four cores, one run each: 30 nodes joined 10 in 1.1 s and 17 MB before, and in 0.5 s and 2.6 MB now.
In the seconds after a kill, 125 nodes dialled 450 to 580 times a second before. Now it is 80, and none while idle.

At full size, on 32 cores. The two columns are from different sittings, not in turn, and 2fe7d86b has other changes too. Each figure is one run.
Nodes had the timer slack of [journal 134](134-a-fleet-that-is-short-of-cores.md) only in the second, unless it says "exact".

| | 7ce2934a | 2fe7d86b | Bar |
|---|---|---|---|
| 240 nodes join 80: seconds | 40.8 | 3.3; exact 4.6 | 15 |
| Maps; nodes counted as replaced | 242; 0 | 7; 0. Exact 14; 0 | none replaced |
| Elections; failed writes | 127; 90 | 16; 0. Exact 37; 23 | no election: **missed** |
| 64 groups move: seconds; failed writes; new terms | 10.1 (profiled); 49; 69 | 4.8; 1; 69 | |
| 1,000 nodes are ready, seconds | failed | 18 | 30 |
| Idle cores, 6 to 12 s later | | 16.3 | 6: **missed** |
| Elections in those 6 s; in the 6 s after a kill | | 4; 2 | one for the kill: **missed** |
| 30,000 TLS connections: seconds; elections | 2.9; 0 | 3.4; 24 | 10; no election: **missed** in the second |

**The misses.** The host kept the cores waiting for 88 s in all during the 31 s of the joins, connections and moves. At a quarter of the size, the one election that was seen in a join's logs followed a suspicion while new processes took the cores.
That is the likely cause here too, but was not checked, and the 24 may be a regression. The 1,000 nodes were not at rest: they sent 25 MB/s, where 125 send 0.6.
Probably the elections kept the controller at its quick pace, at which it still asks every node each second. At rest, 125 nodes take 0.9 cores, which would be 7 for 1,000.

## Tests that changed

None.
