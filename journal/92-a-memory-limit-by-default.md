# 92. A memory limit by default

## The problem

There was no limit unless `--memory-limit` gave one, and the shipped files gave none. Replicas hold the same data, so full memory killed them all at once, and again at each start.
With a limit, only the leader's node counted. A follower with less room, or more replicas, was filled past its own.

## Whose limit counts

| Option | Result |
|---|---|
| Each replica refuses by its own limit | Wrong: replicas would differ. |
| A full follower stops taking entries | Argued only. The group silently loses a replica, and then the next, and the follower misses the deletes. |
| **Each Raft reply says what its node lacks, and the leader stamps the union on its entries** | Built. One small member stops its groups' growth, and `status` names it. |

A member that is dead or far behind does not count, or it could stop growth for ever. Catching up is guarded instead. A fetch begins only if the leader's state
would fit, and is given up if the node's blocks reach a ceiling. Placement adds no learner that would not fit, and `drain` refuses such a plan.

## The default

The process's memory is the least of the machine's, the cgroup's, and what the ulimits leave. A library reads the cgroup. The limit is half of what 1 GiB leaves.
The old manual's two thirds leaves too little for the outcomes' reserves and a second copy of a group. A limit on data alone was not enough for a small process:
the connections' budget, the garbage, the logs kept for laggards and the spare frames are now shares of the same memory.

## A wrong guess

Those shares were thought to cover the heap. With values of 1 MB in 64 groups, a node that was given 256 MiB took 422. A profile found 249 MB live with no load:

| Kept alive by | MB | Now |
|---|---|---|
| Slots beyond the end of a ledger's list of spare batches | 76 | The slot is cleared. |
| Spare frames, 16 for each shard, of up to 8 MiB each | 83 | A 32nd of the process in all |
| The last command's effects, which point into its entry | 50 | Dropped after a large entry |

Together these brought the peak to 194 MiB. A start still took 253, since garbage was limited only after it. With that limit from the outset, it takes 189.

## Results

Three nodes on four cores, one run each. Clients offer twice the process's memory, overwrite for 6 s, and all nodes are then killed and started. Another client reads and releases seats throughout.
No release failed, no key was missing, and growth resumed within 0.1 s of the deletes. Only the last row's limit was enforced; the cgroup was not tried on a running node.

| Process, MiB | Values | Groups | Stored, MiB | Peak resident, MiB | At the start | Slowest release, ms |
|---|---|---|---|---|---|---|
| 256 | 1 MB | 64 | 75 | 191 | 189 | 107 |
| 512 | 500 kB | 8 | 138 | 308 | 287 | 90 |
| 256 | 400 B | 1 | 66 | 180 | 180 | 210 |
| 128 | 10 B | 64 | 32 | 113 | 119 | 71 |
| `ulimit -d` of 1,024 | 100 kB | 8 | 204 | 488 | 373 | 164 |

All rows but the first are from before the changes above. A node passes its limit by what its groups take in 10 ms and have under way: up to 19% here.

## Tests that changed

| Test | Change | Its scenario |
|---|---|---|
| `TestAVeryOldWriteHoldsTheFloorOnlyWhileTheTableIsSmall`, `TestTheLimitFollowsWhatIsLive` | A function's arguments | Unchanged |
| The simulator's `backlogAtTheMemoryLimit` | It sets the shortage on the node, and not on its process. | Unchanged |
