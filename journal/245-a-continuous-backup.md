# 245. A continuous backup

**Problem.** A restore lost every sale since the last full backup, and a lost sale is a seat sold twice.
Other stores restore to a point in one order of all writes. Verdict has 64 orders, and a cart needs them all at one instant ([guards-7](bugs/guards-7-a-restore-left-half-carts.md)).

**Decision.** `verdict archive` reads each group's applied entries all the time, finds a *cut* each second, and stores both in numbered segments. A restore replays them on a *base* through `machine.Apply`, and then is an ordinary restore.
[Package archive](../internal/core/archive) decides, and [package archiver](../internal/server/archiver/segment.go) has the format. A prototype of 230 lines came first; its figures are marked.

## How to cut

A cut must be closed: if it has a write B, it has every write A that was acknowledged or read before B was sent. Gateways carry that order from group to group, and no node sees it.

| Option | Result |
|---|---|
| Whatever has arrived | Prototype: 78 to 393 torn carts in each restore, with half the groups one segment behind. With cuts, none in 12 restores of 2,900 to 5,100 carts. |
| By group time | Prototype: even with one clock, 8 of 2,059 successive writes had an earlier time than the write before. |
| Two rounds of reading commit indexes | The first round's writes depend only on writes within the second round. But the second has new writes with needs of their own, so neither is closed unless they are equal. |
| Log ends, and then commit indexes | This is right if no commit index has passed its log end: a write that was proposed but not committed has been shown to nobody. But every busy group must commit nothing new for a round trip, so it needs luck 64 times over (argued, not run). |
| Each leader's own clock, with a measured error | It needs no pause while commits take longer than twice the error. But safety would rest on the clocks' rates, and leaders in several regions would never qualify (argued). |
| Only what carts need | That needs the cart's steps in the log's reader, and protects no protocol of a user's. |
| Hold back commits, not proposals | The wait would overlap replication. But followers answer reads too, so it changes what Raft tells them. It is the next step if the pause proves too dear. |
| **Pause proposals for a round trip** | **Chosen.** It is the backup's cut, without its snapshots. |

**Why it is closed.** Each leader names its last entry c in a first round, and again in a second, which begins after all have answered. Take an instant t between the rounds. If no log has grown, each ended at c at t.
Each leader then appends an entry, and the archiver accepts the cut only once it has *read* a committed entry after c in c's term. That entry was made after t.
Had a later leader committed anything before t, every leader since would have its log, which lacks that entry, and the entry could never have committed. So at t nothing beyond c was committed, and all up to c is committed now.
B in the cut was proposed before t. So A was committed before t, and is in the cut. The pause is no part of this: the simulator leaves it out of a third of its attempts.

The backup confirms its cut by a write in each group. An empty entry needs no room for an outcome, and no third round.

**What the pause may cost.** It ends with the second round, or after half an election timeout. It is never doubled, as a backup's is. The archiver waits nine times as long as the last pause before the next, so a starved cluster gets fewer cuts, and keeps nine tenths of its time.
The survey before it returns as soon as every group has a leader, so a silent node does not add its timeout to each cut.

**Dates.** A cut has two. It has all that was acknowledged before it was *asked* for, and nothing that was sent after it was *found*. `--until` goes by the second. The prototype used the first, and one restore to "before the mistake" had the mistake.

## The rest

| Question | Choice | Why not the other |
|---|---|---|
| Must a base be of one instant? | No. Any cut that is asked for after it will do. | A replica keeps one cut, so the archive's would displace a backup's. A base also has its own export at each node. |
| When are entries read? | Ten times a second, also while a base is taken | A log may keep only 4 MiB, which a hot group fills in under a second. No log outlasts the copy of 20 GB. |
| From whom? | The leader, or else any replica that has them | An idle follower hears of the confirming entry only with a heartbeat. |
| What do replicas keep? | For each archive, the last stored index, for five minutes, within the log's old budget | One index for all would let one archive release another's entries. Nothing makes a write wait for the archive. |
| What is a gap? | No replica that answers has the entry that was read last, and one is beyond it | So a trimmed log and a lossy recovery are one case. |
| Two archivers | A segment is created only if its name is free. The loser stands by until the archive stops growing. | If it exited, a supervisor would have the two take turns, and no base might finish. The first segment is written twice, to find a store that ignores the condition. |
| Where is the archive's state? | All of it in each segment's header | No file is ever replaced, and `--until` is a binary search. |
| The last cut's age | Each survey carries it, and nodes keep it in memory | In the map it would be a placement write each second. The alert looks back a day, for nodes that have restarted. |
| The fence | `restore` counts it from its own time, as before | Counted from the cut, it lets a lost ID apply twice (model-checked with the prototype). |
| The old cluster | `restore` asks the addresses in the archive, and refuses if one answers as that cluster | It is a guard, and no proof: a cluster that is only cut off passes. A backup's file has no such guard, since drills beside a serving cluster work today. |
| The S3 library | minio-go; the binary grew from 36.4 to 38.3 MB with all of this | Keys come only from the environment, so nothing asks a cloud's metadata address. Roles are not supported. |

A base carries each group's members, since a change of members in the log is judged against them. A new level brings a new base, so that no release must replay every old level for ever.

## Checks

- The simulator's script `archive` drives the real recorder through storms, moves, restarts and lossy recoveries. It replays every cut, compares it with the reference log, and checks that some instant separates its entries from the rest. Three planted bugs aim at it.
- `verdict chaos --archive` checks every cut against the history, restores one from under load and asks the fate of every recent write, and compares the last cut's keys with the cluster's.
  One run of every fault had 88 cuts, 11,367 verdicts and 1,533 lost IDs, all right.
- `e2e/archive_test.go` destroys all nodes in mid-sale, and has the archiver's and the store's faults. TestABackupInMidSaleTearsNoCart now shares its buyers and its check with that, and demands the same.
- `testdata/level-11` pins the format.

## What it costs

[Entry 341](341-the-archives-bars.md) has later changes and figures.

The bars, at 400,000 writes a second: a loss of under 2 s, at most 10% of the rate and 25% of the write p99, and replay five times as fast as the sale.

**On a 32-core machine,** with five nodes, the generator and the archiver, and the archive in a folder on the nodes' disk. Runs were in turn. No answer was wrong.

    verdict bench --local D --warmup 3s --drain 3s --keys 500000 --rate 2400000 --duration 16s    # and --rate 0 --in-flight 30000 --duration 8s

| | Without | With an archive |
|---|---|---|
| Core-seconds that the host withheld | 109, 64, 16 | 30, 16, 22 |
| Closed loop: thousands of writes a second | 336, 359, 419 | 382, 388, 378 |
| Write p99, ms | 43, 39, 32 | 44, 40, 45 |
| Writes that were not applied at first | 0, 0, 0 | **605, 450, 601** |
| The nodes' memory, GB | 3.5, 3.5, 3.7 | 4.8, 4.9, 4.8 |
| Age of the last stored cut just before the next: median; worst, s | | 1.41 in each; 1.61, **2.28, 2.03** |
| 400,000 writes offered: thousands served | 295, 371, 412 | 322, 390, 408 |
| Write p99, s | never, 2.5, 0.74 | never, 1.6, 1.2 |
| Age of the cut: median; worst, s | | 1.69, 1.57, 1.58; 1.97, **2.04,** 1.68 |
| Replay, with loading the base | | 7.0, 7.5 and 7.6 million writes in 1.24, 1.39 and 1.74 s |

- **It keeps up,** with no gap. The archiver takes under a core and 1.2 GB, and stores about 150 bytes a write. Replay is 11 to 14 times as fast as 400,000 a second.
- **The cost is not settled.** The host disturbed two of the runs without an archive, and neither side could carry the offered load. Medians differ by +6% in rate and +11% in p99. But against the one quiet run, the archive costs 7 to 10% of the rate and 25 to 40% of the p99, which misses that bar.
- **The loss is usually under 2 s, and not always.** One failed attempt at a cut is enough, or a slow write of a segment. A shorter `--every` should mend that, for more pauses; it was not measured.
- **Open:** why each closed loop with an archive had about one write in 5,000 refused at first. The reasons were not recorded.

**Five nodes, the generator and the archiver on three cores of a busy machine,** with 64 groups, in turn, three runs each. The archive was in a folder.

    verdict bench --local D --warmup 3s --drain 3s --keys 50000 --rate 48000 --duration 12s    # and --rate 0 --in-flight 30000 --duration 6s

| | Without | With an archive |
|---|---|---|
| Write p99 at 8,000 writes a second, ms | 70, 40, 57 | 152, 139, 37 |
| Closed loop, thousands of operations a second | 150, 176, 151 | 170, 130, 183 |
| The nodes' memory, MB | 874, 852, 855 | 931, 933, 906 |
| Age of the last stored cut just before the next, median, s | | 1.25, 1.24, 1.21; closed loop 1.36, 1.48, 1.43 |
| The same, worst | | 2.43, 1.81, 1.84; closed loop 1.64, 2.20, 2.13 |
| Replay, with loading the base | | 117,000 writes in 0.17 to 0.19 s |

The rate is within the noise. The tail is not: with so few cores the pause's round trip waits for processors, and two runs of three had over twice the p99.
Freezing the node that finds the cuts stopped them for 6.4 s at first. The archiver now gives a node one second more than twice its last answer took, and the gap was 2.4 s.

Of 3,000 first seeds, three failed `three-answers`: a leader that was frozen freed its floor of IDs. The archive was not the cause, and they pass with 8d70e7e4. Then 4,000 seeds passed, with 34,400 replayed cuts and 10,874 gaps.

**Not measured:** a real bucket, which gets one segment at a time; and the pause on hundreds of machines, where the slowest leader sets it.
