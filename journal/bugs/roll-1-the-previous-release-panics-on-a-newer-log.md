# roll-1. After `finalize`, d0d74786 can panic on a folder instead of giving its reason

**Found by** a model that tested upgrades.

**How it showed.** After `finalize` and one `SET … NX GET` that lost, d0d74786 was started on a node's folder by mistake. It panicked with "has an effect of kind 49, which is unknown", in 3 runs of 3. That reads as a damaged log.
The folder was unchanged, and the new release opened it.

**Cause.** A start replays the log before it checks the folder's level, and level 10 has entries that d0d74786 cannot read. 1b9dac7c has the same order, but a replay that fails stops only its replica (by reading).

**Not fixed in d0d74786.** The released program cannot be changed. `finalize` could leave a file that it rejects before the replay, such as a false snapshot or another folder's label (argued).
The label gives a false reason, and the snapshot would be a new kind of file in every folder. The changelog says what the panic means.

**Ended** for the upgrades that remain ([212](../212-no-client-below-level-10.md)). 1b9dac7c gives its reason on a folder of level 11, which TestAfterARollingUpgradeTheEarlierReleaseSaysWhyItRefusesANewLog checks with that release.
Later releases read the level before the log.
