# operator-1. `import` left out a quarter of the keys, and exited with 0, if Redis restarted

**Found by** a model that tested the operator's tools.

**How it showed.** Redis restarted with all its 60,000 keys during an import. Verdict then lacked 14,414 of them. From an empty node of a Redis Cluster, or a replica that had not synced, the import copied nothing and exited with 0.

**Cause.** go-redis connected again unseen, and the scan went on with a cursor that meant something else to the new process. Nothing asked whether the source had all the keys.

**Fix.** Each Redis is read over one connection that is never opened again, so a restart or a failover behind one address ends the import with 1. Before each page, and after the last, `INFO` must show the same process, a master, and no new evictions.
In a cluster, each slot must have exactly one master, and each master must be the same process before and after. The masters now come from the `CLUSTER SLOTS` of the node that was named, and no longer from go-redis's cluster client, which was once seen to dial a master that was no longer listed.

**Rejected.** Scanning again by itself: the new process may have lost keys, which the operator should hear of. Accepting a replica whose link is up: it says so for a minute into a partition.

**Cost.** A broken connection needs a second run. A replica outside a cluster is refused. Each page takes two more round trips; not measured.

**Tests.** TestAnImportFailsIfItsAddressLeadsToAnotherRedis, TestASourceThatMayLackKeysIsRefused.
