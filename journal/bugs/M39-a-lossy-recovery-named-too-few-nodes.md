# M39. A recovery that accepts loss named too few folders to empty

**How it showed.** Found by a testing model, by reading, and shown by a unit test. `recover` named only the voters that the survivors knew of.
If the group had moved while they were away, its later voters kept their folders. An operator who did as told could still meet [L3](L3-old-members-after-a-lossy-recovery.md), and lose writes.

**Cause.** The list was made from the newest membership among the nodes that answered, which need not be the newest.

**Fix.** The plan also names every other node that did not answer, as `silent` in JSON. A node that was added meanwhile cannot be named, so the command and the manual now speak of every node that is down.
Those nodes are listed apart, and are to be emptied only once every group has a leader, since a group that was left out of the recovery may need their logs.

**Cost.** Some folders are emptied that held nothing of the group.

**Tests.** TestALossyRecoveryNamesEveryNodeThatDidNotAnswer fails without the fix. The revival by such voters was not run on real processes.

**Tested** by a model that did not write the fix: on real nodes, a group moved while its only survivor was down. The plan named the two old voters and the two later ones that the survivor knew of, and its general warning covered a node that was added meanwhile. No revival was tried.
