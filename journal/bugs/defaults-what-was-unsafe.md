# Defaults that were unsafe, and the leads of the tools' testers

**Found by** a model that listed the promises, which named 19 defaults. A model that tested the guards tried most of them on real processes.

## Mended

| | How it showed, and why | Fix, and cost | Test |
|---|---|---|---|
| 5 | `set` committed though `VERDICT_CLUSTER` named another cluster. Only `serve` read it. | Each connection of a command asks for the map first, and passes over other clusters. That is one more round trip. `init` and `restore` act only on empty nodes, and ignore it. | TestACommandActsOnlyOnTheClusterThatIsNamed |
| 7 | A cluster that had never been backed up raised no alert. | `VerdictNoBackup`, after 26 hours. For half carts, see guards-7. | `deploy/alerts_test.yml` |
| 15 | With round trips of 500 ms, `init` exited with 0, and no write committed. The check used pings, which empty nodes do not send. | Before the founding, each node times calls to those that will share a group with it. That is one call a link, and up to 3 s on a slow one. | TestNoClusterIsFoundedWithATimeoutThatItsLinksCannotKeep |
| 16 | Another account wrote to a secure cluster through the proxy's loopback port. | With a secret, a proxy needs users, a socket file or `--insecure`. Existing ones need a flag. | TestAProxyLendsNeitherItsSecretNorANodesCertificate |
| 17 | A proxy's certificate passed for a node's. | [guards-5](guards-5-a-proxy-needed-a-nodes-certificate.md) | |
| 18 | Strangers' memory, and crowds that kept each other out. | [guards-11](guards-11-strangers-crashed-a-small-node.md) | |
| 19 | A bad users file kept a revoked secret. | [guards-1](guards-1-a-revoked-secret-still-worked.md) | |

## Kept, for want of a safer default

These are argued, not tried. Numbers 9 to 11 are about what client libraries resend, and belong with the proxy's bugs.

| | Why no default is safer |
|---|---|
| 1, 3, 4 | An old copy of a disk, a disk that lies and a resumed machine look like the real ones. Once the other holders are away, the only safer rule is never to serve again without them, which breaks the promise about a minority's loss. `recover` already acts only on the operator's word. |
| 2 | A group cannot have more replicas than there are nodes. `init` takes all that it can, up to five, and prints the number. |
| 5 | An empty node has nothing but the name that it was given by which to know its cluster. The random name is unique. |
| 6 | A pipe does not say what its reader has stored. Waiting until it is drained would hide the loss in tests, and leave it in a crash. The command's example uses a file. |
| 8 | A node cannot see racks, or the processes that will start beside it. `init` and `status` report a zone with a majority once zones are given. |
| 12, 13 | `SINCE` must come from a caller that stored it with the ID, and a clock cannot measure its own rate. |
| 14 | One instant across groups needs transactions across groups. Refusing such an `MGET` would break the stock libraries that the proxy is for. Each key's read is linearizable. |
| 16 | A node without users has no secret to lend, and listens only on loopback, as Redis and etcd do. |
| 17 | `ca.key` is made on the operator's machine, with mode 600, and no node needs it. |
| 18 | Roles for single keys, and encryption at rest, would be new features, with keys that the operator must hold. A flood can always fill a port's queue. |

## Leads

| Lead | Result | Test |
|---|---|---|
| `verdict changes` tried for ever after a restore. | Mended. After a failed read it looks whether its addresses now lead only to another cluster, and then exits with 1. | TestAnExportEndsWhenItsClusterIsReplaced |
| A backup replaced a file that appeared meanwhile. | Mended: it gets its name by a link. | TestABackupReplacesNoFileThatAppearsMeanwhile |
| A header without groups passed `--verify`. | Mended. | TestABackupWithoutGroupsIsRefused |
| A backup chose nodes whose disks had failed. | Mended. | TestANodeWithDiskTroubleIsTheLastSource |
| Parallel runs of `verdict certs` failed on a half-made authority, and a full disk left half a file. | Mended, by a lock and whole files. A kill between key and certificate leaves the key, which the next run names. | TestRunsAtTheSameTimeShareOneAuthority |
| A dead node's replicas went to a spare without room. | Mended: one with room comes first. | TestADeadNodesReplicaGoesToASpareThatHasRoom |
| `SCRIPT FLUSH` was not logged as an admin's action. | Mended. | none |
| A `SCAN` can spend 0.4 s on its pattern. | Ruled out. Twelve readers of that kind on three cores slowed each other to 5 s a call. Over 5,000 writes beside them took 30 ms at most, with no election (three runs). | |
| A file spliced from two clusters' backups, exactly between two groups, passes `--verify`. | [Mended](backup-1-a-spliced-backup-passes.md). | TestABackupThatIsSplicedFromTwoClustersIsRefused |
