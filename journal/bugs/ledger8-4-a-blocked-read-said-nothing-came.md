# ledger8-4. A blocked read said that nothing came, from old state

**How it showed.** At a node that was cut off or paused, `XREAD BLOCK 4000` gave null, though an `XADD` had been acknowledged 2.5 s earlier. A worker that loops on `$` skipped the entry.

**Who found it.** A model that tested the promises against a record of requests, on real processes.

**Cause.** When its time was up, a wait gave the empty reply of its last look. That held only if no change had gone unnoticed since. The blocking pops and `XREADGROUP` did the same.

**Fix.** An empty reply comes only from a look that began after the wait was over. If that is refused, so is the command. A wait whose user is revoked, or whose client has gone while there is something to take, gets an error and not null.

**A changed check.** The simulator's `judgeReply` failed any error of an `XREAD` that had begun to wait, and so demanded the stale null. It now allows `REFUSED` once the time is up, and nothing else. It also fails a null if an entry was acknowledged during the wait, which it did not check before. With the old behaviour planted, that failed 5 of 4,525 seeds.

**Cost.** One more read for each wait that finds nothing. With `BLOCK 0`, a wait at a node that is cut off is still silent until the cut ends.

**Tests.** TestAWaitSaysThatNothingCameOnlyAfterALastLook fails without the fix. The model's script gets `REFUSED`.

**Expected to fail:** TestAWaitWithoutAnEndIsRefusedInACut
