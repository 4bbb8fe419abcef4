# K26. Verdicts are late if a hundred groups elect at a starved node

**Expected to fail:** TestANewLeaderOutlastsALongSilenceFromItsWork.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** A hundred or more groups of a node changed leaders at once, while it had under half a core: see [journal 176](../176-what-leaderless-groups-send.md).

**Cause.** The node with the newest logs wins most groups. That work makes it silent for 100 to 300 ms, and it is replaced.

**Partly mended.** In its first two election timeouts, a leader whose node is known to be starved is not replaced on suspicion, and it times out only after 400 ms of silence: see [history-13](history-13-late-verdicts-with-many-holds-pending.md) and [starved-1](starved-1-slow-was-taken-for-cut-off.md). The first case was not run again.

**The test** shows what is left: a node whose starvation begins with the election looks frozen. To wait for it would slow the replacement of every second leader, which TestASecondLeaderIsReplacedAsQuickly forbids.
