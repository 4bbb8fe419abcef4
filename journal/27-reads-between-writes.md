# 27. Reads between writes

## The problem

On an ordinary connection, a pipelined `GET` sees the `SET` before it on its slot, and not the one after it. Reads and writes
take different paths, so each change between them waited for a round of the group. The audit (`results/audit.md` at 69a0d942) failed on that: its
long pipelines took over 20 s, and a stop under overload nearly ran out of time. A sale would meet it too, since clients such as
ioredis put a whole gateway on one connection, and a show's seats share a tag.

A read that is sent without waiting can be made only once, at its place. Afterwards the state has moved on. So the hard
cases are those in which a read used to be made again: its answer was lost, or [had no room](16-replies-of-unknown-size.md).

## The options

Only the last was built. The others are argued, not measured.

1. *Each read is a proposal in the origin's stream, answered when its entry is applied.* The writes behind it are then on their way
   whatever happens to it. A read of a large value must be refused, with no fault at all, or else nothing bounds a connection's memory.
2. *The same, with room for the largest value.* That allows 64 reads in flight on a connection.
3. *The leader alone makes the reads, between the writes of an entry.* The log does not change, but large values are as in 1,
   and every answer that is lost, or that a handover overtakes, is a refusal.
4. *Replicas keep old values, and reads name a position.* A read can then be repeated, but every write of every client pays.
5. *What waits on a slot goes as one write, a sequence.* Chosen.

## The choice

A sequence has a request ID of its own, so it is forwarded, proposed again and applied at most once by the code that does so for any write.
Each write in it keeps its own ID, outcome and position. A read leaves nothing in the outcome table.

**It ends at a read that has no room**, and its result is how far it came. That is decided in the log, so every replica agrees. The
connection makes that read in the ordinary way, and sends the rest again. A slot has one sequence in flight at a time, so nothing overtakes.

**Every replica keeps the transcript** of the answers, for 10 s or 4 MiB. Whoever leads next can give it, so neither a handover nor a dead
leader refuses a read. It is in no snapshot. If the leader has none, the writes are asked for singly and the reads are `REFUSED`.

**It is used only where it saves two rounds**, because five replicas then make each read. `FAILFAST` writes and `FATE` stay out: the first must
not be tried again in a later term, and the second writes nothing.

**A stop has a bound that does not depend on the pipeline.** The limit of 64 changes on a slot became 4 MiB of waiting commands on a connection.
No such limit foresees large values, so halfway through its five seconds a stopping node answers `NOTREADY` to what it has not begun.

## Measured

Commands a second on one connection, with every reply checked. Six nodes, one group of five replicas and the client shared four cores of a busy machine.
Each is the median of six runs of 1.5 s (2 s for ioredis, 5 s for 8 kB), on two fresh clusters.

| | Before | After |
|---|--:|--:|
| `INCR`, `GET`, … on one slot, at the leader | 2,500 | 427,000 |
| … at a follower | 2,000 | 370,000 |
| … at a node with no replica | 2,000 | 382,000 |
| … on four slots, at that node | 7,900 | 478,000 |
| … with only 16 in flight | 2,000 | 9,500 |
| … where the `GET` is of 8 kB | 1,700 | 23,000 |
| … of 200 kB | 1,300 | 1,300 |
| One `INCR` to 99 `GET`s | 89,000 | 404,000 |
| ioredis with auto-pipelining, 1,000 buyers who look, hold and look again | 2,600 | 116,000 |
| Only `SET`s (15 runs) | 503,000 | 482,000 |
| Only `GET`s (15 runs) | 2,350,000 | 2,200,000 |

The last two differ by less than their runs do, but both are lower. `BenchmarkPipeline` on one core went from 425 to 433 ns a command. `verdict bench` in a closed
loop, on tagged connections, showed no difference: in three pairs of runs, the last second of warm-up had 375, 409 and 314 thousand operations before, and 376, 412 and 320 after.

The auditing model's runs under faults, under overload and with a long pipeline at a stop all pass (run by this change's author, so no audit), with their limits as they were. In the one under overload, a stop took
0.9 to 2.3 s in five runs, handover included, and 3.2 s in a sixth whose cores another overloaded cluster shared. The old code, run once more, used all five seconds
and left 176 executed writes unanswered.

## What we guessed wrong

That the simulator's faults would lose transcripts. In 600 seeds one write had to be asked for singly, because the next leader nearly
always has the transcript. A third of the seeds now drop some from the answers.

## What is still slow

Values above 64 KiB, `FAILFAST` and `FATE` cost a round at each change, as before. A read's room is fixed when it is parsed, so when values
grow, the two thousand or so commands that have been read by then go at the old pace.
