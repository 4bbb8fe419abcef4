# F30. A test knew one of two true refusals

**Found by** CI. TestARollingUpgradeWithARollbackFailsNoCall starts d0d74786 on a folder of level 10, and expected "run a newer release". It got "it has format 10, and this version reads only up to 8; upgrade this node".

**Cause.** A release reads a folder's snapshots before its level. Level 10 has a new format of snapshot, so the reason depends on whether the node had written one in the moment between `finalize` and its kill. Both reasons are true, and both leave the folder as it was. The released program cannot be changed.

The test as it was passed 18 of 18 here. With four more seconds of sale before the kill, 9 of 12 starts gave the second reason.

**Fix.** The test was wrong, and takes either reason. That alone would let a snapshot hide a missing level, so it also starts the release on a copy without snapshots, which must be refused for its level. The 12 longer runs passed in this form.

The same kill can leave an unfinished snapshot, which any start removes. That would have failed the comparison of the folder by chance, so the test removes such files first.
