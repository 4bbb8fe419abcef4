# lineage-4. Histories that parted in their first reign passed for one

It takes more old disks than the fault model allows.

**Found by** a model that read the fix of [consensus-1](consensus-1-two-histories-unnoticed.md). It was shown in package `kv`, and not on real processes.

**How it showed.** Two states that had different entries in the first term of their lineages did not contradict each other. That is a new group's first term, or the one in which an upgrade is finalized, and it can last for months.
Nor did a state that had reached level 10 in an earlier term contradict the other. Once the logs were trimmed, a snapshot could so replace the only copy of a write.

**Cause.** Snapshots of ace6f637 have level 10 and no lineage, so each replica begins its own at another entry. To allow for that, no first reign had a fingerprint.

**Fix.** The entry that brings a state to level 10 is the same at every replica. A lineage that begins there has a fingerprint, and contradicts any earlier reign until it is full.

**What is left.** A group that reached level 10 before there were lineages has none for its first reign. No release did that.

**Cost.** None. No format changed.

**Test.** TestHistoriesThatPartInTheirFirstReignContradictEachOther fails without the fix, in both ways.
