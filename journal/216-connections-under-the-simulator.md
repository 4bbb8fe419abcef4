# 216. Connections under the simulator

## The problem

The simulator ran none of `api` and `proxy`. With the client's engine they were 18% of the code, and 71 of the 177 product commits before 1b9dac7c touched them. Their rules about order and time met a cluster only on real clocks.

## Options

| Way | Why, or why not |
|---|---|
| Run `api` itself, on made-up sockets and Go's fake clock | Goroutines still run in any order, so no seed repeats. Argued. |
| Turn the reader into a state machine that never waits | Every handler would be cut at each wait for room, credit or its turn. Argued. |
| **Move the pipeline to `front`, and let it wait through a `Driver`** | Chosen. `api` waits on a channel, and the simulator yields from a coroutine, which repeats exactly. |

`front` has the calls, the order on a slot, the intake, the account, the window, `ONCE`, the recognition of resends, and the wording of replies. The core's test of imports holds for it, except that it may use mutexes and atomics.

Two things were not mere moves.

- **A closure that is passed through an interface escapes.** Credit and window are therefore judged by plain methods first, and a closure is made only for a real wait. TestCommandsDoNotAllocate still counts none.
- **What a call is charged depends on the buffer that a pool gives it,** and so does the length of a sequence. A simulated server keeps its pools as stacks. So its calls are still used again, as in [A1](bugs/A1-a-call-queued-twice.md).

## The script

In `connections`, clients write pipelines as bytes, in pieces and with pauses. They are plain, or have `ONCE` or `REQ`, on ordinary or tagged connections. Some clients read slowly, hang up, or resend. Budgets and credit are often tiny.
Each key is a log of its client's tokens, so the judge needs only the replies and each key's last value. It takes "did it run?" from the table of refusals.

| Check | Demands |
|---|---|
| `needless-refusal` | With no fault, nothing is refused. |
| `one-reply`, `stream-reply` | Each command gets one reply, which fits the log. |
| `slot-order` | The answered commands of a connection took effect in their order. |
| `at-most-once`, `not-applied` | A token is in its log as often as its copies' replies allow. That is once with an ID, and once for the resend of a slow pipeline. |
| `late-write` | No plain write enters a log long after its client has hung up. |
| `account` | Nothing stays charged. |

The proxy's line is in `front/relay`, which asks an `Upstream` for the time and for sends. A simulated proxy runs it over one of the simulator's libraries. Its clock is true, and it takes the news of a dead group from the simulator.

## What it found

Nothing in the product, in 1,000 seeds with 334,837 calls, which take 21 s. So 18 bugs were planted. The 12 that five seeds catch are in `TestPlantedBugs`.

| Planted bug | Caught in seeds |
|---|--:|
| A proxy sends a slot's writes side by side | 8 in 8 |
| A read passes a write on its slot | 8 in 10 |
| A write passes a truncated read: at a node, at a proxy | 7 in 10, 5 in 24 |
| A fetched response stays charged | 6 in 16 |
| `ONCE` drops its ID | 5 in 18 |
| A skipped part counts as answered | 5 in 24 |
| A round does not wait for the last | 5 in 25 |
| A connection without credit is refused | 6 in 26 |
| A resend is not recognised | 5 in 164 |
| A copy does not wait for news of the first client | 5 in 175 |
| `ONCE` calls a write in doubt not applied | 5 in 347 |
| `ONCE` has no lease | 2 in 1,500 |
| A proxy sends a sequence in doubt again | 2 in 1,500 |
| A proxy takes a client's ID for fresh | 2 in 1,500 |
| A proxy passes on no lease | 1 in 1,500 |
| A copy that pauses is taken for a new pipeline | 1 in 1,500 |
| A refused write stays in the window | 0 in 1,500 |

The last six show where the script is weak: it seldom has a fault just as a client hangs up, or as a sequence is under way.

## What failed

A simulated server at first still touched its `sync.Pool`. The runtime keeps a list of all pools, so each kept its whole simulation alive until a later collection. Runs of planted bugs, which collect seldom, grew to 60 and 76 GB.

## What is left

- The handlers of commands, `MULTI` and `WATCH`, and the decision to look ahead are still in `api`, and the dating of input in `arrival`.
- The proxy's engine, its probes of dead groups and its dates are still in `proxy`.
- A request still has several deadlines.

## Tests

The tests of the pipeline's and the line's insides have moved with their code. TestAFetchThatTimesOutAtASlowGroupIsMadeAgain and TestAFetchAtASlowGroupEndsWithinItsWritesTimeout now have a made-up `Upstream`. The simulator's audit of the log leaves the IDs of these connections to their own judge.
