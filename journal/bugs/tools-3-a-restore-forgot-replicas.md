# tools-3. `restore` forgot `replicas`, so the new cluster refused every new key

**Found by** a model that tested the operator's tools.

**How it showed.** Five nodes with three replicas came back with five. Each was then over its memory limit.

**Cause.** `replicas` is kept beside the map's settings, and only those went into a backup. So is the zone of `verdict prefer`, which was lost too.

**Fix.** The header holds both (`server.Layout`), and a restore keeps them as far as its nodes allow. One or two replicas on as many nodes are not recorded: otherwise a trial on one machine, restored onto five, would have a single copy of each key.

**Cost.** Older backups lack the two, and older releases ignore them. That a restore did not check that the data fits is [backup-2](backup-2-a-restore-does-not-check-for-room.md).

**Tests.** TestARestoreKeepsTheReplicasAndTheLeadersZone.
