# tools-5. With two replicas, one restart during a drain stopped the groups

**Who found it.** A model that tested the operator's tools.

**How it showed.** In a cluster that was founded on two nodes, a process restarted during a drain, with its sync mark. All nodes were up, and eight or nine of nine groups waited for `recover --yes`.

**Cause.** Two voters with a learner count as *reduced*, since they may be three for all they know. An old copy and the voter that missed the promotion could then serve without a write. But reduced groups were also denied the use of proofs, which tell just that case apart.

**Fix.** One rule for all sizes: a proof counts beside voters that have stayed up, if those are all but one of a majority, and one at least.
A group is at most one change ahead of an intact voter. So a copy of that voter can have been admitted only among two or three voters, and either quorum has the other voter in it, which then knows the fence.
A group that has been reduced to two gains the same. A lone voter has nobody to know its fence, and still needs the operator.

Counting the learner's answer instead would stop the group whenever the move's target is dead. That was argued, and not built.

**Cost.** None. A reboot during such a move still needs `recover --yes`.

**Tests.** TestTwoVotersWithALearnerServeThroughARestart fails without the fix. TestOneOfTwoVotersCatchesAFolderThatHasRunElsewhere guards its safety, and TestRandomRestartsWithAMinorityLost now has groups of two. `proof/fences` has five voters, so this size is argued and simulated.
