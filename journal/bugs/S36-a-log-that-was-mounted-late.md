# S36. A log that was mounted over a running node passed for the one in use, and revived the old group

**How it showed.** Four of five nodes started without their `log` volume, which was mounted while they ran. After `recover --accept-data-loss` and a restart of the four, a read was stale and an acknowledged write was lost, in 3 of 3 runs.

**Who found it.** A testing model of [S15](S15-unmounted-logs-revived-a-group.md)'s fix, on real processes. The fix is that testing model's too.

**Cause.** The token that marks the log in use got its file only when the claim came, and by path. So the file went into the volume.

**Fix.** Each start makes its token's file at once. A claim is refused if the folder no longer has it, and the operator restarts the node, which then has its log again.

**Cost.** One more synced empty file at each start.

**Test.** TestALogThatIsMountedLateDoesNotPassForThePresentOne fails without the fix.

**Tested** by a model that did not write the fix: in the first case, on five real nodes, `recover` now fails, and the old group goes on with every acknowledged write. With the volumes mounted while the nodes were stopped, the old group stayed down. The removal of old tokens was only read.
