# Old formats, the number of replicas, and imports from a Redis Cluster

## Files of every format

Only folders of d6876b1 were opened whole, and most of them only with git's history. A snapshot takes 64 MiB of log, which is too much to keep.

| Option | Why, or why not |
|---|---|
| Write old formats with today's code | It tests our memory of them. |
| The released binary, and padding that compresses | Each test would unpack and replay some 64 MiB. |
| **The released source, with only the log's budget cut to 512 KiB** | Chosen: 53 to 77 KB a format. |

All seven folders and backups opened whole at the first try. They are of one node, so peers' records are left to the tests with d6876b1 and 7ce2934a.
A node forgets such old outcomes at once, so those are read through `store.Open`. `oldRecovery` now shares the test's `unzip`.

## Replicas

`config set replicas` only changes where groups are intended; the controller already added or removed one voter at a time.
Growing from one or two is refused. Such a group trusts its own disks after a restart, and an old copy of a lone voter's folder has the old map too. It would elect itself beside the grown group. That was argued, not run.

## Importing from a Redis Cluster

A cluster at rest was copied whole, also through a replica's address. But masters are read one after the other, so a slot that moves to one that has been read would be missed without a word. That was argued; the test shows the refusal.
And just after a replica was added, the client library listed it among the masters in two runs of three.

Following moves would need a scan by slot, 16,384 times. Instead every master names its own slots before and after, and the import fails if they differ, are moving, or are none.
`startRedis` now takes flags, and claims a port for the cluster's bus.
