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
