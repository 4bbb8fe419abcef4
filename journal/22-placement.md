# 22. Moves without state, and a ledger of changes

## Who moves a replica

**Problem.** A move must survive the death of its leader, its target and whoever started it, and each of its changes must be
reported with a true outcome.

No move is stored. The map says where each group is intended, the nodes say where it is, and `placement.NextStep` derives the
step. Growing back after `recover`, and replacing a dead node, are then the same code. The rest is argued, not measured:

- *Each group's leader takes its own steps.* Quickest, but a new leader with an old map would undo a move, and the
  outcomes would be scattered over nodes that may die. Instead one controller runs where the placement group is led.
- *Nodes report to the controller*, or *it asks them.* It asks. `status`, `recover` and the checks before a drain need the same
  survey without the placement group, and a round can be sure that its reports are later than its last outcomes. A node that
  nobody has asked for a while asks any peer for the map.
- *The controller remembers its changes.* Then those in flight when it dies are never reported, which is the very failure that
  the customer fears. So each change is entered in a **ledger** in the placement group before it is submitted. The next controller
  submits the open ones again under the same request IDs, and gets the same outcomes. It costs one write a round.

`TestAllGroupsMoveAtOnceWhileNodesDie` kills the controller, the target and the node that the command speaks to, and requires the
reported changes, no more and no fewer, to lead from the first membership to the last.

A map's version is the version of its key. Those keep rising through a recovery, also past maps that only unreachable nodes hold.

**Got wrong at first.** `recover` chose the longest log. But a recovery keeps only what its replica knows to be committed, so
the best is the one applied furthest. And the controller dated request IDs by its clock, which a recovered group would refuse for a
minute; it now takes the date from each group's leader.

## Leaders

A transfer stalls a group for a moment, and ten minutes at peak must pass with no election. A group weighs half a fixed share and half
its share of the work. Nothing moves until one transfer would narrow a gap by a *tolerance*, for 3 s on end; then all that helps is done.
In the model of `leaders_test.go` (5 nodes, 64 groups, Zipf over 1,024 sections, rates that wander by ±30%, ten minutes, 20 seeds):

| Tolerance, as a share of a node's mean weight | Runs with no transfer | Most transfers in a run |
|---|---|---|
| 0.02 | 0 | 31 |
| 0.25 | 1 | 10 |
| **0.5** | 17 | 10 |

So a load that is skewed enough still causes transfers. Founders are numbered so that the first elections need no correcting.

## What moves cost

On a busy machine. 320 nodes, idle: all 64 groups moved in 3.3 s. Six nodes, a million keys, 100,000 operations a second: all 64
moved in 1.4 to 3.5 s with 192 changes, all committed, and a recorded history passed. But the clients felt it, and the cause is the
pace of snapshots (load near 30, two runs each, write p99 of each second; usually 5–8 ms, with stray seconds of up to 20):

| Snapshot bytes a second, from each node | The moves took | Worst second |
|---|---|---|
| 400 MiB | 1.5, 1.4 s | 155, 216 ms |
| 25 MiB | 8.5, 8.5 s | 12, 22 ms |

A low fixed pace is not the answer: a leader keeps only so much log for a learner, and a hot group would outrun it for ever.
