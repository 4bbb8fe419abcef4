# 280. A hold that reads first

## The problem

At a crowded show, nine holds in ten lose. Each takes the leader's one thread ([161](161-a-thread-for-a-busy-shard.md)), a place in the log and a row of the outcome table, so one show took about 0.3M holds a second.

## Options

| Option | For | Against |
|---|---|---|
| The leader answers a loser without an entry | No new call, and no extra round trip for a winner | `committed` promises a position and the same answer to every resend. A delayed copy of a loser could later win, so the leader could not say `not-applied` either, unless it remembered the ID through failovers, which is the entry. |
| **The client reads first, and sends no write if a seat is taken** | Followers serve the reads. The ID was never sent, so `not-applied` is true. No change to nodes, and it works with 1b9dac7c. | A winner waits for one more read. A resumed write would see its own hold. |

The first was built only as an upper bound, and never merged, since it gives wrong answers: `Ledger.Take` answered a hold at once if the applied state had its seat, with no entry and no round to confirm the leader.

Five nodes and the generator on a 32-core virtual machine, with fsync; three rounds in turn, of 3 s each. The host took up to 11 cores in the first round, 6 in the second, and 1.3 in the third. No generator saw a wrong answer.

    verdict bench --workload on-sale|crowded --keys 100000 --rate 0 --reads-per-write 0 --in-flight N

| Thousands of holds a second | 8,000 in flight | 20,000 in flight |
|---|---|---|
| 1b9dac7c | 133; 253; 285 | 163; 240; 275 |
| This build, with the usual hold | 200; 222; 289 | |
| The upper bound at the leader | 406; 451; 455 | not run |
| **Reading first** | 362; 460; 651 | **453; 875; 951** |
| …against 1b9dac7c; the bar is 2.4 | 2.7; 1.8; 2.3 | **2.8; 3.6; 3.5** |

The leader's bound hardly rises with a quieter host, because every loser still passes its one thread. Reading first needs more in flight to reach its limit, since a call has up to two round trips.
In the third round it used 15.5 cores against 10.0, and served 66,000 operations a core-second against 31,000. The median write took 17 ms against 65.

In the whole mix at 710,000 a second, with maps as bits too, the write p99 was 52, 59 and 25 ms, against 181, 255 and 38. The medians were 11, 11 and 7.0, against 71, 112 and 7.9.

## Decisions

- **A call of its own, with no ID among its arguments.** So no resumed write can look first, by construction. An option of `Hold` would have needed a rule for each way of giving an ID.
- **It always looks.** A switch by the share of losers would make one call give two kinds of answer for no reason that the caller sees. The seller knows which show is crowded.
- **`EXISTS`, and not `MGET`,** so no token of another buyer travels.
- **`taken` is not among a node's reasons,** so it adds nothing to the metrics or the protocol.
- A read that fails is `not-applied` too. To fall back on the write would send losers to the leader just when it is overloaded.

## Checking

The checker takes `taken` as a read: at some instant of the call, the hold would have lost. `chaos --seats` and `bench --workload crowded` record it.
The call has no logic of time or order, and is outside package `settle`, so the simulator does not run it.
