# S11. Replicas that had set their files aside revived a group that was being recovered

**How it showed.** It came with the fix of [S6](S6-a-failed-read-deleted-a-file.md). Four of five nodes could not read their snapshots, and the operator ran `recover --accept-data-loss`.
No node was missing, so none was to be emptied. The four restarted before they had heard of the new history, got their logs back, elected a leader and committed a write that the recovery then voided.

**Cause.** A recovery counts on the nodes that answer being too few to elect a leader. A blank replica used to stay blank until it had rejoined, but now a restart can end that.

**Fix.** The source leaves its [claim](S1-a-second-recovery-voided-the-first.md) with those nodes too, and each durably gives up what it has set aside for the group before it agrees.
One that has restarted since the plan and got its log back refuses. So does one whose disk has failed; once it is stopped it counts as missing.
The plan now names the nodes whose files a restart may bring back, as only `status` did. And the call with the claim names its receiver, like other calls between members.

**Cost.** A recovery waits for one more write at those nodes. If it then fails, the files stay given up, and the group needs another such recovery. A new field in a call, within version 11. Speed was not measured.

**Tests.** TestReplicasThatWereSetAsideDoNotReviveAGroupThatIsRecovered and TestAClaimIsRefusedByAReplicaThatIsNoLongerSetAside.

**Checked** by a model that did not write the fix: its test on real nodes fails if the files are not given up. A restart before and after the claim was only read.
Nodes whose `log` folder is unmounted during the recovery set nothing aside. That was [S15](S15-unmounted-logs-revived-a-group.md).
