# history-18. A starved cold start waited for the grace period again and again

The repeated wait is mended. Verdicts in a starved cold start are **still late**, which is [K25](K25-an-election-among-starved-voters.md).

**Found by** a model that checked records of clients' requests against the promises. It is also K27 and K37.

**How it showed.** All five nodes rebooted, and one stayed away. The rest shared a core with two busy loops. Most verdicts were late, the last 9.9 s after an election. In one of two runs, nodes said `unknown` nine times with no cut. In a further run, a node was not ready after 60 s. See also [journal 200](../200-tests-on-real-nodes-under-load.md) and [journal 202](../202-power-cuts-that-reach-the-drive.md).

**Cause.** The new leader hears no majority in time, and gives up before the voters have rejoined. The next election waited for the whole grace period again. So did an election in which one standing came a timeout late.

**Fix.** A replica adds up the time for which enough voters have waited, across stalls and leaders, until it has rejoined. Any new start discards that sum, and [C8's rule](C8-a-grace-period-from-before-the-loss.md) on recent starts is unchanged.
Half a timeout is always left, since a cut that heals may bring the missing voter back with the others.
The proofs need no change: `rejoin` allows the larger quorum at any time, and `two_disks` asks only for the age of each start.

**Cost.** A missing voter gets its grace period in all, and no longer in one piece.

**That was not enough.** On real processes, groups now elected again within about a second, but their leaders kept giving up, and the last verdicts came after 6.0 and 7.9 s. The nodes answered pings. Their shards were behind with 64 elections and backlogs, and each new election added to that.

| Two cold starts, one run each; the clients had other cores | Leaders that gave up | Late verdicts | The last |
|---|--:|--:|--:|
| That fix alone | 211 | 6,043 of 7,189 | 6.95 s |
| A. Five timeouts for every member, always (a trial) | 0 | 3,064 of 3,453 | 2.02 s |
| B. Three for a member that answers pings, for a grace period after a cold election | 0 | 2,236 of 3,373 | 1.96 s |
| C. The same, unless its replica shows that it is of no use | 19 | 3,244 of 3,732 | 2.78 s |
| **D. More timeouts for a node that answers pings and is starved** | 0 | 3,432 of 3,884 | 2.97 s |
| C and D | 0 | 2,932 of 3,289 | 3.60 s |

B failed three stories, in which a node answered pings while its replica was frozen or heard no leader. C passed them. But D had been built meanwhile, for [other starved nodes](K26-many-elections-at-a-starved-node.md), and C added nothing to it, so C was dropped.

The script still fails: no leader gives up, and the nodes need that long for their backlogs. No node said `unknown` in any of the eight runs. The proxy and the Go client did, at their own timeouts.

**Tests.** TestAStallAfterAColdElectionCostsNoSecondGracePeriod has lost its mark. It and TestStallsDoNotBeginTheGracePeriodAgain fail without the fix.

## `unknown` beside starved voters (K37)

TestNoUnknownBesideStarvedVoters lets the other voters run for 5 ms at a time, between stalls of up to two timeouts. No node says `unknown`.
A longer stall is a freeze, as the guarantees count it: nothing tells it from a process that will never run again.

`writers.check` had been loosened to accept `unknown` from a bare majority, and is strict again. Its four tests with a bare majority passed five or six times each, on one core that they shared with two busy loops.
But two of them were also run so on the build from before these fixes, and passed. The `unknown` that once failed that check was not reproduced.
