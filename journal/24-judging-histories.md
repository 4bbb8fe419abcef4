# Judging a history from outside

## The problem

Half an hour of chaos is about 100 million operations, on hot keys, with commands of several
keys and expiry by a clock that no client sees. Porcupine's search is exponential in the operations
that overlap, and its memory grows with the square of their number (a bit set for each step). A
checker that times out, or samples thinly, proves little. It also had to be written from the promises
alone, so that it would not share the server's mistakes.

## The choice

**Positions are a witness.** Every committed write says where it is in the log, so there is nothing to
search for: replay the writes in that order, and give each read the first place that explains it. A
false position cannot make a wrong history pass, because the order is checked against real time
and against every result.

**Porcupine is the second opinion**, and the only one where a write has no position. Three things keep
it in bounds:

- It gets 256 operations at a time, and goes back further only when a stretch has no order.
- An operation that changes nothing is dropped if another with the same result lies within it.
- Chaos has many small sections with six buyers each, instead of a few with thousands. An outage then
  cannot pile up overlapping writes on one key. Many pending writes on hot keys are left to `verdict bench`.

**Expiry is an interval**, and a key counts as present until a result shows otherwise. That keeps the
model deterministic.

Argued and not built: placing reads greedily during the replay (a read of an absent key can be explained
by an expiry or by a later release, and the wrong guess fails a sound history); cutting histories where no
operation is in flight (a hot key has no such moment).

## Figures

All on a 32-core machine that was busy with other work (load average 50 to 100, except for the first two rows).

| | |
|---|---|
| Synthetic history, eight keys, about six operations overlapping, replay alone | 390,000 operations a second |
| The same with Porcupine on everything | 112,000 |
| Chaos, 3.7 million operations | 121 MB, 35 bytes each |
| Chaos, 10.6 million operations, Porcupine on every key | 36 s from the last fault to the report; 2.5 GB at most in any process; no search undecided |
| `flash-sale` at 400,000 a second with a node paused, 1.2 million recorded, Porcupine on 11% of keys | 4.9 s, 1.7 GB |

A 30-minute history has not been timed. Memory follows the busiest slots, so a long benchmark with
one very hot section will need more than a longer run of chaos.

## What it found

In the first runs, no wrong answer. It did find late ones. When a partition healed, some node stopped answering
for up to four seconds, although it reached a majority; its groups had no leader meanwhile, and other nodes
said `unknown` without being cut off. Goroutine dumps showed its loops encoding and sending Raft messages the
whole time. `verdict chaos --nodes 5 --seed 1 --duration 60s` showed it about 24 s in, in two runs of two.

## What went wrong on the way

- The first violations of `prompt` were the test's own. `here, there := conns[home], move()` calls
  `move` first, so two goroutines shared a connection and stole each other's replies.
- A value that began like a digest changed its form when it was appended to. A unit test caught it.
- At first no move ever ran: each was refused because of the fault beside it. Moves now begin first.
