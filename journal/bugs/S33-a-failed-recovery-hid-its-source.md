# S33. A recovery that ran out of disk hid the survivor, and `status` advised a restore

**How it showed.** Found by a testing model, on real processes. The best survivor had no room for the new snapshot, so `recover --accept-data-loss` failed.
After that, `status` called its disk "damaged or empty", and said to restore a backup. With a second survivor, the next plan started from that one, which had 100 writes fewer.
The first survivor's folder was whole all along. To follow either advice would have lost acknowledged writes.

**Cause.** A recovery ends the replica in memory before it writes the successor. After a failure the node had no replica to report, which looks like an empty disk.

**Fix.** Until it restarts, the node reports that the replica is on disk alone. The group's remedy is then `restart`: `status` and `recover` say to restart that node and not to empty it, and no other recovery is planned.
If the node is stopped instead, the claim that it has left with the other survivors bars a recovery until the operator gives `--abandon`.

**Cost.** A failed recovery needs a restart of its source before the next try. Reports have one more field.

**Tests.** TestAFailedRecoveryDoesNotHideItsSource fails without the fix. The testing model's two cases now give that advice, and following it recovers 100 of 100 writes.
Not checked on real processes: stopping the source instead.

**Tested** by a model that did not write the fix: on real nodes with a full disk, with one survivor or two, and with one group or eight, the advice was to restart the source, and following it recovered every write. When the source was stopped instead, its claim barred a recovery from the worse survivor. `--abandon` was not tried.
