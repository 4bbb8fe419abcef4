# M27. After an interrupted founding, the `init` that was advised failed, and did not check a restore

**How it showed.** Found by a testing model, on real processes. A founder was killed during `init` or `restore`, and the command said to run `init` again.
That said `already belongs to cluster`, whether the cluster was whole or most nodes had lost the backup.

**Cause.** `init` refused at once if all nodes were members. But a node is a member before it has written its replicas, and one that was missed gets the charter through `--join` within 200 ms.

**Fix.** If the nodes are all the founders of one charter, `init` hands that out again, which changes nothing, waits for them, and checks a restore.
At the node that gave the advice, it then succeeds, once. At any other, or after that node's restart, it still exits with 1, as a second `init` must, but says that the founding is finished and nothing is left to do.
The advice to restore again comes with a warning not to follow it if the cluster has been in use. The code cannot tell, and the same `init` may meet an old cluster that has lost disks.

So the advice names that node, with `--addr`. After a restore, both answers say until when IDs get `EXPIRED`.

**Cost.** None in formats. The reply to `init` has one more field.

**Tests.** TestInitChecksARestoreWhoseNodesAreAllMembers and TestTheInitThatARestoreAsksForSucceedsOnce fail without the fix. The second has since gained checks of the node's address and of that time.
The testing model's three cases gave success, "That founding is finished" (asked at another node), and the advice to restore again.

**Tested** by a model that did not write the fix: on real nodes, `init` after a killed founder said that the founding is finished, and after a restore that most nodes had lost it said to restore again. In that second case `status` still suggests a lossy recovery. Fifteen more calls of `init` on a restored cluster in use, also after restarts and emptied nodes, were all refused, and the restored key stayed. The `init` that succeeds once was only read.

**Following the suggestion of `status`** was tried once on real nodes, after three of five had lost the backup. The lossy recovery started from the replicas that had been written, and all 2,000 keys were there.
When all five had lost it, `status` said to restore, and `recover --accept-data-loss` recovered no group. A replica that has applied nothing is never the source of a recovery.

**Tested** by a model that did not write the fix: after the advice came to name the node, five restores on real nodes had a node killed. Each later `init` either succeeded, twice, or said that the founding is finished, and all gave the time of `EXPIRED`. The changed test keeps its earlier checks.
