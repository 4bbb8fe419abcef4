# Eight suspicions about the core and its storage

**Who found them.** Three models that tested the consensus core and read the storage. They had no time to run any.

| Suspicion | Outcome | Evidence |
|---|---|---|
| A rebooted voter that shows up briefly ends a restarting voter's proof. | Mended with [consensus-3](consensus-3-one-start-ended-anothers-proof.md). | TestAnotherStartDoesNotEndTheProofOfAVoterThatIsDown |
| So does a learner that is still catching up, at each new leader. | Likewise: its fence is now for itself alone. | TestALearnerThatIsCatchingUpDoesNotEndTheProofOfAFormerLeader, which is new |
| With no room for outcomes, a stream of `CANCEL`s blocks every release. | Mended with [core-1](core-1-a-refused-transaction-committed.md). From level 10, a cancellation voids its own ID, as any refusal does. | TestAStreamOfCancellationsBlocksNoRelease: all 30 releases are refused at level 9, and none at level 10. |
| A resend is refused while its watched copy is in the log, unapplied. | Likewise. An early answer now depends on the ID alone. | TestNothingCommitsUnderARefusedID |
| `recallAll` panics, as a priority can rise. | Ruled out. A leader leaves out a resend only if an earlier write has decided its ID, and that no longer depends on a priority. | By reading |
| Keys that a restore has merged share a hash and a version, so a delta removes the wrong one. | Ruled out. `State.adopt` gives one a new version. | TestMergedKeysWithOneHashGetDifferentVersions |
| A delta's savepoint has another stopwatch than its snapshot. | Ruled out. Each of the five callers of `MarkSaved` has just opened, written or loaded that very state. `Reopen` comes before the write, and a replica takes no delta after `AgeTo`. | By reading |
| `SCAN` and `DBSIZE` walk a whole wave of expired keys in one turn. | **True.** See below. | |

## Reads after a wave of expiries

**How it showed.** With 800,000 keys that had just expired, which is one group of the full fleet, one `SCAN` took 160 ms, and one `DBSIZE` 14 ms. That was in package `kv`, on a busy machine, once. A shard does nothing else meanwhile.

**Fix.** A scan pauses after 4,096 expired or hidden records, and then took 0.65 ms. A page could always be empty.
`DBSIZE` still counts the wave, but all the requests of one turn share that count. Freeing the keys first would take about fifty times as long.

**Cost.** A scan through a wave needs more pages.

**Test.** TestAScanPassesOverFewExpiredKeysAtATime fails without the fix. BenchmarkReadsAfterAWave has the times.
