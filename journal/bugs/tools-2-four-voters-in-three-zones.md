# tools-2. Losing a zone during `config set replicas 5` stopped groups

**Who found it.** A model that tested the operator's tools.

**How it showed.** Six nodes in three zones grew from three replicas to five, and one zone was lost meanwhile. Up to 9 of 17 groups had no leader: `2 of 4 voters count, and 3 must`.
With zones a, a, a, b and c, the same order also gave zone a three of five votes, without a word.

**Cause.** Voters joined and left one at a time. Of four voters in three zones, one zone has two. [Swaps](../86-a-move-is-a-swap.md) had mended this only for moves that keep the size.

**Fix.** From level 10, two voters can join or leave together, as a *pair*, under the joint consensus that swaps use. The leader ends it by itself.

- The controller takes a single step only if that makes the group need no zone that it needs neither now nor in the end. Otherwise it swaps within the zone, takes a pair, or waits for the second learner.
- All quorums are counted in `Votes`. A majority without the pair is one less than a majority with it. So n votes count if n voters do, and n-1 of those besides the pair.
- `config set replicas` refuses to make a group depend on a zone if it depends on none, unless it has `--crowd-zones`.

No order of the old steps could do it, since each passes through four votes. Letting the fourth voter share a vote only asks for more.

**Cost.** A new kind of change, and four new roles in snapshots and messages. Below level 10 the steps are as they were. While a zone is down, a group stays at three voters, with a learner. Four replicas in three zones now need `--crowd-zones`.

**Tests.**

- TestAGroupOutlivesAZoneAtEachStepOfAChangeOfSize and TestAChangeOfSizeGivesNoZoneHalfOfTheVotesUnasked fail without the fix. The first tries 3,000 changes between three and nine replicas, half of them with moves.
- In the simulator, TestAGroupOutlivesAnyZoneAtAnyMomentBetweenThreeVotersAndFive loses a zone, and TestRandomRunsWithPairs strikes with partitions and lost disks while a group is joint.
- `proof/rejoin` already lets a joint change differ in any voters. TestThePairsVotesMakeOnlyQuorumsOfJointConsensus compares the code's count with its quorums, for every doubt at up to six voters.
