# starved-1. Starved nodes took each other for gone

**Found by** a model that reviewed the fixes since d0d74786. It moved 64 groups at once on 20 nodes that shared eight cores, under load, and killed two.

**How it showed.** 251 elections deposed healthy leaders, and nodes of the majority said `unknown` 1,324 times.

**Cause.** A node answers pings at once, but its replicas act only in their turns, and a starved node's turns can be more than an election timeout apart.
Followers then timed out, leaders stepped down because "too few voters answer", and origins called themselves cut off. None of them looked at the pings.

**Fix** (`Monitor.TurnTime`). If the kernel says that either of two nodes is starved, and pings between them are still answered, each waits five timeouts longer for the other's replicas.
An origin is not cut off while that holds for a majority. Nor is a leader demoted by a follower that is as starved itself. A node that is frozen or cut off answers no pings, and is suspected as soon as before.

Twenty nodes and a generator shared two cores. The replicas of five nodes were moved, and two nodes were killed. The table leaves out handovers, and the elections for the dead.

| | Needless elections in 17 s, by run |
|---|---|
| Unchanged | 45, 81, 61 |
| **With the fix** | 0, 0, 0 |

[Stretching the waits by the round trips](history-6-a-burst-on-narrow-links.md) alone did not help, in one run on four cores: pings are quick on starved nodes. None of our runs had an `unknown`, so only the simulator shows that part.

**Cost.** A replica that stops while its starved node runs on is replaced up to a second later. A starved node pings idle neighbours four times in a timeout.

**Tests.** TestStarvedNodesThatAnswerPingsAreNotCutOff fails without the fix. TestAStarvedLeaderThatIsCutOffIsReplaced holds what must not change.
