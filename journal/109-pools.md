# 109. Pools: each hold is a hidden key, and a tree gives their sum

## The problem

With `GETV` and `TXN IF VERSION`, 200 buyers needed 113 writes for each standing ticket, and had not sold 5,000 after 20 s. With `DECRBY` the count reached -383, and twenty gateway crashes leaked 475 tickets.
What was missing is a held quantity that expires. A pool may have tens of thousands of holds, so no command, effect or difference of snapshots may cost in proportion to them.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| One value with all the holds | 50,000 holds are over the limit of 1 MiB. Every write would log it whole, and every difference send it. |
| Hidden keys in a list by deadline, and a stored sum that a command corrects for what has expired | After a lull one command pays for a whole wave, and a read pays again each time. Mixed times to live make insertion linear. |
| A stored sum that is lowered when a hold is reclaimed | Replicas reclaim at different times. Doing it at the start of each entry makes that entry as long as the wave. |
| Hidden keys for a radix tree over time | It needs nothing of `kv`, but a `RESERVE` would log a record for each level, and so go whole. |
| A structure of its own in `kv` | New effects, snapshot items, differences, accounting and an overlay for each. |
| **A hidden key for each hold, and an index of sums that follows from the records** | |

## What was built

- A pool is a key of 24 bytes: an ID, the limit and the sold units. The ID is the version at which it was created, so a deleted pool's holds are unreachable at once.
- A hold is an ordinary record under a reserved prefix, the ID and the token. Expiry, memory, snapshots, differences, backups and the leader's overlay needed no new code for it, and no format has a new item.
- The sum comes from one treap for each group, ordered by pool and deadline, with a sum in each node. "Held" is the sum of the range after the stopwatch, so it does not matter what a replica has reclaimed. The leader has a second treap, of the changes that it has not applied yet, so `RESERVE`s are logged decided.
- `DEL` of a pool leaves a hidden note, and each entry then frees 512 holds. Doing that in `Tidy` would be simpler, but a difference of snapshots counts on an earlier state having every old key of a later one.
- `RESERVE`, `CLAIM` and `UNRESERVE` are steps of the compact form, so `TXN` got them for nothing, and their replies fit the outcome's row. A `Txn` may now fail in any step, and undoes its effects.

The reserved prefix is the price: eight bytes that are no UTF-8 can no longer begin a key. A flag beside the key would have avoided that, and would have had to pass through every view, effect and map of keys.

Where the design left room: a `RESERVE` that loses creates no pool, since no other loss changes anything. A second `RESERVE` replaces the deadline, as `PEXPIRE` does. A pool cannot be renamed, so a hold's version proves that its pool has stayed, which its worth rests on.

## Figures

On four cores of a busy machine, with all nodes and the client on them.

| | Result | Method |
|---|---|---|
| `RESERVE`s a second on one pool of five replicas, each a new hold, up to half a million holds | 129,948; later 106,621, 100,887 and 107,677 | `go test ./e2e -run RateOfOnePool -v -reserve-for 4s` |
| Evaluating and applying a `CLAIM` of a random hold and a `RESERVE`, among 100, 50,000 and 2 million holds | 2.1, 3.1 and 6.3 µs, with no allocation | `BenchmarkReserveAndClaim` |
| Memory | 128 bytes for a hold, plus its token. Other keys grow by nothing. | the same |
| 200 buyers, 5,000 tickets, a limit for each buyer, and a leader killed halfway | 5,200 writes to reserve: one for each ticket, and one loss for each buyer | `TestBuyersSellOutAPool` |
| `flash-sale`, operations a core-second, without the work of this entry and of 108 | 173,346; 162,758; 141,031 | closed loop, three nodes, 5 s, in turn |
| and with it | 159,581; 159,789; 156,381 | |
| The same at a fixed 150,000 a second, without | 71,326; 69,326; 69,697; 72,351 | four pairs, in turn |
| and with | 70,752; 68,315; 69,333; 73,786 | |

The closed loop is too noisy to judge by. At the fixed rate, the pairs differ by between -1.5% and +2.0%. None of this was repeated on a quiet machine.

## Checking

`verdict check` replays a pool by position. It knows a hold's deadline only within limits, so it keeps a least and a most for the sum. A hold that is claimed later counts as certain until then, so an oversold pool is found however close to a deadline that happened.
Its time for each operation is linear in the pool's holds, which suits the small pools of chaos and the simulator. A transaction is an action with parts, in the replay and in Porcupine's search.

The simulator has a fourth script, `pools`. In 600 seeds it judged 57,813 operations on pools and 14,379 transactions, and found nothing. Two planted bugs are caught within ten seeds.
`verdict chaos` has two new kinds of section; one run judged 14,768 and 3,326 through 27 kinds of fault.

## What went wrong

- **The new buyers first joined the simulator's existing scripts.** That passed, but changed every run, and so which seeds catch each planted bug. They got a script of their own.
- **The first chaos run was undecided.** The checker gave up on any pool with an open write, on the guess that buyers settle every ID. By the code, a call of the Go client stays open in a history even after `FATE` has said `not-applied`, since its fence is not recorded.
  The checker now leaves open writes out, which is one way in which they may have gone. If that explains everything, the check has passed. If not it is undecided, which still fails the run.
- **The Go client took `WRONGTYPE` on a read for the node's fault,** and would have tried other nodes until its timeout. Found by reading.

## Left

The holds of a pool that expires, unlike those of one that is deleted, keep their memory until their own deadlines. The checker knows no `WATCH`, no `DEL` of a pool, and no `PEXPIRE` or `PERSIST` inside `TXN`.

## Tests that changed

None was removed, renamed or loosened. `TestDecidedWritesDoWhatWholeOnesWould`, `TestATransactionDoesWhatItsCommandsWouldOneByOne` and `TestALatePlainWriteDoesNotOutliveAFreeze` send the commands on pools too.
In the first, those take 24% of the draws from the other writes. `TestChaos` has seven sections where it had five, and expects two more checks.
