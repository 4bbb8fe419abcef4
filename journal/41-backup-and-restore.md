# 41. Backup and restore

The options were argued, and only the chosen ones built.

## What a backup reads

**Problem.** A backup must hold every write acknowledged before it began, stop no group, and cost a node little memory.

- *Copy snapshot files and log segments.* They are cut at different points, are deleted while being read, and hold entries that never commit.
- *`SCAN` and `GETV`.* No one instant of a group, and no outcomes.
- *The snapshot that a leader streams to a new replica* ([11](11-snapshots-while-writes-go-on.md)). Chosen.

A follower has more time than a leader, but may be behind. Rather than teach the read index a new kind of reader, the node
commits an empty write, and opens the snapshot once its own replica has applied that index. The price is that a backup needs a majority.

The command pulls the snapshot in pieces, over the client port, so it passes the same door as every other administrative verb.
A node keeps one snapshot open for backups, and drops it when another is asked for or after 30 s of silence. That bounds the cost
with no queue, and a backup that was interrupted never blocks the next.

## What a restore writes

**Problem.** Every replica must start from the same state, above anything that the lost history gave out, and a failure must not leave half a cluster.

- *Write each data folder offline.* The file, the list of nodes and the time would have to reach 320 machines alike, by hand.
- *Restore one replica, and let the group grow as after `recover`.* The cluster would serve for a while with no redundancy.
- *Found the cluster under a charter* ([21](21-founding-once.md)), having first sent each node its groups. Chosen.

The nodes hold what they are sent in memory, where it is going to live anyway, so until the charter comes they are still empty. The charter carries
the one time from which every replica computes its term, index, versions and fence. It is the median of the nodes' clocks: one clock that
is behind would put the fence below lost IDs, and one that is ahead would expire every hold. A node that dies while it writes comes back with blank
replicas, which rejoin as after the loss of a disk. It never founds an empty group in place of a restored one.

The minute of `EXPIRED` afterwards cannot be shortened without lowering how far ahead an ID may be dated. `restore` prints when it ends rather than
wait, since reads and repairs can start at once.

## What it costs

Pieces first travelled as JSON, like every other verb, and the command spent 3 s of processor time on 201 MiB. They now travel as gob. With 500,000 keys
in 64 groups, one run of each on a busy machine (a load average of 35 to 60 for the second row), so only a rough guide:

| | Backup from five nodes | Restore onto two | The command's memory |
|---|---|---|---|
| JSON | 6.5 s | 6.0 s | 71 MB to restore |
| gob | 4.4 s | 3.6 s | 35 MB to back up, 77 MB to restore |

What a backup does to the latency of a sale has not been measured.

## Found by rehearsing the operator's guide

Run within an election timeout of the loss, `recover` said that every group was healthy, and a little later it would have
recovered only some: leaders had yet to notice. It now waits three election timeouts before it looks (`TestRecoverRightAfterTheLossMissesNoGroup`).
