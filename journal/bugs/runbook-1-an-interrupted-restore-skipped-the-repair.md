# runbook-1. An interrupted restore or recovery skipped the repair of carts

**Found by** a model that followed the operator's manual under faults.

**How it showed.** A node crashed while it wrote a restore. `init` finished that, as advised, and said to start the gateways. 39 of 141 carts were half sold, and repeated calls said `sold`.
The same came of Ctrl-C in `restore` or in `recover --accept-data-loss`, whose second run said only that every group was healthy.

**Cause.** Only a first run that reached its end ran the repair, but the nodes finish without the command.

**Fix.** An `init` that finishes a restore runs the repair, and so does a lossy `recover` that finds its groups healthy. An interrupted `restore` names `repair-carts`, and so does an `init` that has nothing left to do.
By [guards-7's fix](guards-7-a-restore-left-half-carts.md), such a backup now has no torn cart, and a repeated call notices one without the repair.

**Not chosen (argued).** The map could say that the carts are unchecked, until a repair has ended. That is a new format, for a reminder on which no answer depends any more.

**Cost.** Those runs read all keys once.

**Tests.** TestARestoreThatInitFinishesRepairsCarts and TestALossyRecoveryThatIsRunAgainRepairsCarts.
