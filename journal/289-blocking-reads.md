# 289. Blocking reads wait in `front`

`XREAD BLOCK`, `XREADGROUP BLOCK` and `CART WAIT` must wait at a node or a proxy, through a change of leader, without the log, and within the simulator's reach.

| Where a command waits | Why, or why not; all argued |
|---|---|
| At the leader, as in Redis | A new leader knows no waiter, a proxy needs new messages, and the leader cannot see that a client has gone. |
| In the connection's reader | Its wait looks at the socket on a ticker, and would hold up all of a tagged connection. |
| On a goroutine of its own, as `CHANGES` does | The simulator cannot run it, and it cannot make a write with a lease. |
| **In the pipeline, as a call that runs again** | Chosen. Leases, IDs, large replies and their wording are those of any call. A row of the table needs only `Blocks`. |

| How it learns of a change | |
|---|---|
| Poll each key's version | A request for each slot in each round: the cost grows with the waiters. |
| The tails of `CHANGES` | They have goroutines and a fixed 20 ms, and each waiter would search each page of its tag. |
| **One lookout for each group, on the feed** | Chosen. It looks each change up among the awaited keys. Where it loses the feed, it rouses all. |

With keys of several tags the lookout reads the whole group's feed, values too. In a sale, a server with such waiters in every group reads every write. That was not measured.

- **A write first asks by a read** whether it would get anything. So waiting logs nothing, and a consumer's `idle` keeps rising.
- **A change rouses the first consumer of a group,** who rouses the next as it leaves. Otherwise one entry would cost a thousand waiters a thousand writes. Different servers still race, and the losers log a null.
- **A write that has waited gets a new lease,** after a look at its socket. Its first one could have lapsed in an election that it never needed.
- **A write with an ID runs once,** when there is something or its time is up, and at most 5 s after it came. Asking `FATE` at the timeout would spare that write. But an earlier copy could commit after the null, and take entries that the client is told it has not got.

## What it costs

One node, on two cores that it shared with the client. From an `XADD` to the waiting consumer's reply, 100 times in each of two runs; median (99th percentile), in ms:

| The consumer has waited for | Durable Valkey | Node | Proxy |
|---|--:|--:|--:|
| 4 ms | 0.7–2 (5) | 5–7 (20) | 5–8 (20) |
| 60 ms | 0.9–2.5 (7) | 14–16 (32) | 15 (27) |

**That is about ten times Valkey's delay.** The lookout pauses for 1 to 16 ms, and three requests follow. A feed that a replica pushes would remove the pause.

5,000 idle waiters, on 2,501 keys in eight groups, first added 8% of a core at a node and 16% at a proxy. Each connection that was owed a reply looked every second whether it could shrink.
Without that timer they add nothing measurable at a node, and 6% at a proxy; one run each. Valkey pays under 1%.

## What failed

- A waiter whose read of `$` was refused went on to wait, and fixed `$` later. It could have skipped entries. Writing the simulator's judge showed that; it now gets the refusal.
- With `ONCE`, a new consumer got its null at once, since creating it used up the ID. It now waits first.
- The end of a probe counted as the end of its `ONCE` write, and so left that ID open for a moment. A probe now has an owner of its own.
