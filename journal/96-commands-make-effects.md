# 96. Commands make effects, and only effects change the state

## The problem

Pools, scripts, a change feed and some 25 more Redis commands were planned, and a design review tried one of them.

- `GETDEL` took 7 files and 12 concepts. It had to pose as a transaction, took two permanent format numbers, and the Go client would have dropped its value.
- `kv` knew every command, and changed keys as it went. So a transaction had to bound its reply and its growth before it ran, which no script could do.
- A reply was a kind and a number, with four side channels: `Response`, `Transcript`, `Items` with a `readFormat`, and `ZeroSum`.
- Stored replies of over 256 bytes shared 64 MiB a group. One Python connection got `OOM` after 66,247 transactions that return 1,000 bytes, in 4.4 s.

## What was built

    words > syntax > Write > … > eval.Run(view) > {effects, reply} > machine > kv
                                                                        `> Watcher

| Part | Choice | Why |
|---|---|---|
| `eval` | A command reads a `kv.View` under its own effects. | Failing is dropping a list. The limits on memory and on replies are tested once, afterwards, for every command. |
| The draft | An effect's result is worked out only when a key is next read. Up to 16 are searched in order, and more by a map. | A hold never reads what it wrote, and a lone `APPEND` copies nothing. |
| The general form | A number, where the keys are, and the words. It serves writes and reads. | Routing, prefetching and limits need no table. A node encodes a proxy's words again, so a function gets only what its row allows. |
| The compact forms | Unchanged, to the byte. | A write's hash is over them, and an ID must survive the upgrade. |
| `value.Value` | A head of fixed size, which is the row's, and a body of bytes. An array's body is its encoded elements. | `Outcome` stays comparable, nothing is allocated, and the same bytes are stored, sent to peers and sent to a proxy. |
| A key's type | The top byte of the record's version. | The sizes fill their 32 bits, and a deadline may take 63. Versions need 51. A key grows by nothing. |
| The feed's place | `Machine.Watcher`. With one, an entry first reclaims the keys that its stamp expires, and reports them by deadline and version. | Replicas reclaim at different times, and their heaps order ties differently. |

`GETDEL` is one row and a function of ten lines. `TYPE` is the same for a read. `Response`, `readFormat` and `ZeroSum` are gone.
`:-0` stays, because it is documented: it is now a flag on an integer, and `REQ` shows it too, so the Go client no longer lists the commands that give sums.
The Python connection now makes its 200,000 transactions without an error.

## Old data

Entries from before level 8 must do what they did, or a replica that replays them would differ from one that had applied them.

| Option | Result |
|---|---|
| Convert stored replies when a snapshot is loaded | Not built. A row holds its reply's size, and comes before the reply. And replaying the old cap needs the old sizes, also across a new snapshot. |
| Make the old encoding a part of the new | Not built. Every reader of a `Value` would have to know items and raw RESP, for good. |
| **Keep the old rule and bytes for old entries, and convert when showing** | Two files named `old.go`, of 160 lines together. Rows and snapshots are not touched. |

A random log of 4,000 writes, which meets all twelve old kinds of result and fills the old cap, gives the same digest of results, versions, replies and transcripts here and at d6876b1.

## What changed for users

- A transaction is refused for what it would do, not for what it could. Its reply may reach 4 MiB, and at the memory limit it may read.
- At that limit, `INCR` from 9 to 10 now fails inside `MULTI`, as it always did alone.
- A read in the general form sends its transaction through the log, and is a batch by itself at a proxy. Only the seven compact reads are merged.

## Wrong guesses

- **That the split would cost nothing.** `BenchmarkApply` went from 755-828 ns a write to 1,062-1,399 in the cache, and from 963-1,025 to 1,330-1,498 over 64 groups (two runs each, on a busy machine).
  That is a second lookup for a delete or a plain `SET`, and calls through an interface. [Journal 96b](96b-logging-effects.md) more than repays it, since four replicas of five no longer evaluate.
- **That the memory budget could simply take the cap's place.** A shortage stops only entries that are stamped after it is noticed. One entry can hold thousands of
  transactions that each read a megabyte. This was found by reading, and 96b has the mend.

## Tests that changed

None was removed or renamed. The tests of `kv` still drive whole commands, now through `machine`.

| Test | Change | Where its scenario lives |
|---|---|---|
| `TestTransactionWithoutRoomChangesNothing` | It runs twice. At level 8, a reply beyond 64 MiB must be stored and counted, and a read at the memory limit is no longer expected to fail. | Every old assertion holds in its subtest for an old entry. |
| `FuzzWrite` | It skips a general form that a node would refuse. It holds a reply to 4 MiB, not to the bound that is gone. | The same test; `TestOldEntriesDoWhatTheyDid` has the bound. |
| `TestATransactionWhoseReplyIsOutOfReachHasWon` | It expects the kind `Missing` and `Won`, not `Stored`. | The same test. |
| `TestASumOfZeroIsMarkedOnlyIfItsEntrySaysSo` | It expects the flag, not the kind `ZeroSum`. | The same test. |
| `TestResponsesLastAsLongAsOutcomes`, and `expectSale` in the simulator's transaction stories | They read elements of a `Value`. Their reads name a command. | The same tests. |
| `TestAnAbsentKeysVersionNeverHoldsWronglyAndSeldomFailsNeedlessly` | It evaluates a `TXN`, where it called a method that is gone. | The same test. |
| `TestALatePlainWriteDoesNotOutliveAFreeze` | It sends `GETDEL` too. | The same test. |
| The planted bugs "a sequence's reads see the writes after them" and "the mark forgets and does not reject" | They follow their code to `machine/write.go` and `kv/clocks.go`. | Both are still caught. |
