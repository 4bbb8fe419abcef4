# S15. Logs that were not mounted during a lossy recovery revived the old group

**How it showed.** Four of five nodes ran with an empty `log` folder, as if its volume was not mounted, and the operator ran `recover --accept-data-loss`.
No node was missing, so none was to be emptied. The four restarted with their logs before they had heard of the new history. They served an old value, and committed a write in the old history.

**Who found it.** An earlier review suspected it, and the author of the fix showed it.

**Cause.** As in [S11](S11-set-aside-replicas-revived-a-group.md), a recovery counts on blank replicas staying blank. That they were blank was written only in the log that stood in for the real one.
A node that lacked its snapshots too had no replica, and was not told of the recovery at all.

**Fix.** The source leaves its claim with every node that has answered with a blank replica, and with every member that has answered with none.
Each notes the group in the file `given-up`, which is outside `log`, with a random token. The log in use gets an empty file named for the token.
A start on a log without that file makes the group's replica blank, and then adds the file. Other groups get their logs back as before.
Terms could not serve in place of the token, since the plan has not seen those of the absent logs.

A node whose whole folder is not mounted is not admitted, so the plan names it as missing: that is [L3](L3-old-members-after-a-lossy-recovery.md).
A node without any replica, which no membership that the plan sees lists, is not told.

**Cost.** A recovery waits for up to three more syncs at those nodes, which groups share. It is refused while such a node's disk has failed or stalled; once that node is stopped it counts as missing.
If the recovery then fails, those logs stay given up for the group. Their entries are kept, but it may need another such recovery. Older releases ignore both files. No message has changed its form.

**Tests.** TestLogsThatWereNotMountedDoNotReviveAGroupThatIsRecovered, and on real nodes TestLogsThatAreMountedAgainDoNotReviveAGroupThatIsRecovered. Both failed before the fix.
TestAReplicaThatWasGivenUpIsBlankInALogThatComesBack and TestGivingUpOtherLogsNeverHarmsThePresentOne crash at every point.

**Tested** by a model that did not write the fix: on five real nodes the old group stayed down when four had lacked their logs, their snapshots or both, and when the logs were at first unreadable on their return.
It was revived, in 3 of 3 runs, when the volumes were mounted while the four still ran, before the recovery: the token's file went into the real log. A read was then stale, and an acknowledged write was lost.
That is [S36](S36-a-log-that-was-mounted-late.md), and is mended.
