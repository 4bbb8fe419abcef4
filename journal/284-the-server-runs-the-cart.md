# 284. The server runs the cart

## The problem

[The cart of 1b9dac7c](140-the-cart.md) was a script that each gateway ran step by step. A model that built a sale with it found it right, and found these gaps:

- Three tags took eight writes in turn, each with 4 KB of Lua.
- Nothing refunded a cart. Freeing it tag by tag could stop halfway, and the cart said `sold` after another buyer had its seat.
- Sellers had to run a finisher, and a payment worker could miss a sale that was refunded before it read the feed.
- A script cannot say that it finishes something. So a begun cart stayed locked when there was no room for outcomes, or for a note ([roll-2](bugs/roll-2-a-locked-cart-needs-room-for-its-notes.md)).
- No simulator ran it.

## The design

The keys and the argument of 140 stay, so that old gateways can work on the same carts. [Package `cart`](../internal/model/cart/cart.go) lists the keys.

1. `CART CONFIRM` writes the record. It is one write in one group, so its verdict, `FATE` and `CANCEL` are the ordinary ones.
2. The leader of that group sees the cart in a sorted set, and [locks all parts side by side](../internal/core/finisher/run.go). Its node forwards each step like a client's write, so it needs no replica of their groups.
3. If none is void, it sells them side by side. Otherwise it releases them.
4. It closes the record. That write appends the result to the outbox.
5. `CART REFUND` turns a sold record to `refunding`. Each part is freed in the write that turns its mark to `refunded`, so once. The record then closes again.

`CART WAIT` only reads. It says `sold` when all marks do, a round before the record. So a refund can meet an open record. It then leaves a wish in the open key, which the close takes up.

A new leader starts each open cart from its first step. The argument of 140 holds for steps side by side: nobody sells before a round has found no void mark, and a first void mark needs a part without one.

| Decision | Option | Why not |
|---|---|---|
| Only the leader drives | The origin drives, and the leader takes over carts that stay open (the first design) | Two drivers, and a timer between them. The Go client and the proxy send to the leader anyway. |
| A sorted set of unfinished carts | List the tag for open keys, as gateways did | The tag holds every record ever made, so a failover would wait for a walk over millions of keys. Each term still lists it once, 1,024 keys a tick, for carts from below level 11. |
| | Watch each applied change (argued) | Every plain write would pay for a test. Now a leader of one of the 16 lists looks up one key in each turn, and other groups do nothing. |
| `WAIT` polls, after a sixteenth of the time waited | Have the finisher notify it (argued) | It would work only at the leader's node, and a torn cart still needs its parts read. The Go client runs the same [`Watch`](../internal/model/cart/watch.go) itself, since a blocked command would look to its window like a slow node. |
| The record says `refunded` in full | Four letters, like the other states | An old gateway would take the unknown state for a result, or close a refund as `sold`. With the longer word its comparison of contents fails, and it gets `BADCART`. |
| An outbox entry has only the name and the result | Add the cart's data | With no worker, nothing may be trimmed, and the data would be kept twice for good. |
| | Append only once a consumer group exists | A worker that starts late would miss sales. |
| A lock on a part that has no mark and no holds makes it void | Take a note for proof that the part was sold, and deleted | A name that is used again within the week would be called sold with nothing. |

**Limits.** Steps pass the memory limit and every shortage of outcomes, since the carts that have begun bound them. A group that is full can still get void marks of carts that begin in other groups, until those are full too.

**Old gateways** close records in their script. So a script whose one key is a list is followed: if the record that it names has changed, the same write updates the sorted set and the outbox.

**After a loss of writes,** the finisher starts before the repair, where gateways had been told to wait for it. A record that was open before the loss may have been sold, and freed by bare commands since.
So for such a record the finisher looks at all parts first. If one is sold, it locks nothing, and if a sold seat is gone, it sells nothing. The repair waits for the finisher, and reads a torn cart until it stands still.

## Measured

`BenchmarkCarts`, on five nodes with 64 groups and a quiet 32-core machine, three runs each in turn. A cart includes its holds, which are made side by side.

| Carts a second | 1b9dac7c | The server's | Ratio of medians |
|---|--:|--:|--:|
| Three tags, one buyer | 60 to 65 | 88 to 103 | 1.5 |
| 128 buyers | 2,018 to 2,067 | 2,891 to 3,050 | 1.5 |
| 1,024 buyers | 6,339 to 9,510 | 13,989 to 14,265 | 1.8 |
| 100 tags, eight buyers | 7.8 to 9.9 | 127 to 135 | 14 |

**The aim was twice the rate for three tags, and this misses it.** With the holds, nine rounds became four, so 2.25 is the most, and learning the result takes a read as well. Confirming took five rounds' time where three were expected.
In those runs the first look came after one confirm's time, and later ones after a quarter of the time waited. They now come after two, and a sixteenth. That was timed only on three cores of a busy machine, three runs in turn:
one buyer got 40 to 74 carts a second against 28 to 42, and 1b9dac7c 22 to 36. With 128 buyers the cores were the limit, and it gained nothing: 671 to 917 against 745 to 896, and 1b9dac7c 404 to 549.
A read that blocks until the mark changes would take the rest of the slack. It needs the Go client's window to know of blocking reads, and was not built.

On those three cores, one confirm from Python took 41 ms before and 14 ms now, or 2.5 s and 0.27 s with 200 tags. Plain redis-py took 12 to 13 ms at a node, at the proxy and as a cluster client. Node and Java were not timed.

The 16 lists fall into only 10 of 64 groups, since their tags' checksums are alike. So ten leaders finish all carts, however many machines there are. Old gateways fix those tags.

## Tests

The simulator's script `carts` has buyers of both releases, refunds, cancellations, late holds and an upgrade, under storms and shortages. [Its judge](../internal/lab/sim/shop_judge.go) checks the cart after every write that names it, every answer, the pools and the outbox.
Seven wrong variants are planted bugs.

On real processes, TestCartsStayWholeWhileLeadersAreKilled ran with 100 kills, two restarts of all six nodes, and three workers. It ended with 110,328 carts sold, 20,302 refunded and 13,928 void. None was torn, and the workers missed no result.
The Python example's 100 kills of gateways, now with refunds, left none open 0.27 s after the last.

**What the simulator found.** In 5 of the first 200 seeds a refund was lost. A node that had heard of `finalize` sent it to a leader that had not, and an old gateway closed the record in an entry of level 10, where scripts are not followed. Such a leader now refuses the refund.

Tests that changed, since the mechanism that they named is gone:

- The conformance call `finish` is replaced by a repeated `cart`, and the audit's and the example's loops of `FinishCarts` are gone. The same results are demanded. Until an upgrade is finalized, the audit confirms with the released script.
- Tests that write torn carts, or play a paused gateway, run the released script with its key named twice. The finisher then leaves those carts alone, as it does below level 11. They now also ask `CART WAIT`.
- TestAStalledGatewayDoesNotCallASoldCartVoid asks `CART WAIT`, since the mended script no longer exists.
- TestALockedCartWithoutNotesIsSoldAtTheMemoryLimit and TestARepairNamesOrFinishesARefundThatIsPartlyLost were expected to fail. They use the new commands, and pass.
- TestNoScriptCanGiveAnErrorThatSpeaksForTheServer lets a script say `BADCART` and `TORN`, which are new in the table of errors. Old gateways' scripts always have.

**Not explained.** The new tests passed 20 runs of `.ci/stress`. With `-race` as well, on three cores, TestCartsStayWholeWhileLeadersAreKilled failed in the three runs that ended, after 127 to 362 s. Their output was lost.
Six further runs did not end within 135 or 215 s, and their nodes held hundreds of elections. So it probably waited in vain for a starved cluster, but no message shows that. The test is unchanged. [Entry 353](353-a-second-test-of-carts-flushes-and-reads.md) has the message.
