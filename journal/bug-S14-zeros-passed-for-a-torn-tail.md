# S14. Zeros over the end of the log pass for a torn tail

**How it showed.** TestDamageIsHarmlessOrMakesBlank failed with 1 to 2% of further seeds, always after 2 KiB of zeros. A replica came back without its last records, and not blank.

**Cause.** A bad batch counts as [torn](14-torn-or-damaged.md) if no good one follows. A clean stop wrote one empty batch as that proof, in the very next block.
In each failure that we looked at, the zeros covered the end of the last records and that batch's header.

**Fix.** In part. A clean stop now writes two empty batches, so no run of damage up to a block long can reach the records and both of them.

The rest is open. After a crash, zeros over the last batch can leave the very bytes that the log had before it was written, as the test shows. No start can tell those apart.
A second record of each batch would, but that needs a second sync before every acknowledgement. After a clean stop, a longer run of zeros still hides the stop itself.
A separate file that names the log's end should show that, and was not tried.

Such a disk is an old copy. Its replicas start in doubt, so alone it loses no acknowledged write. It counts as the one lost disk, and must not be vouched for.

**Cost.** One more sync in a clean stop. The format is the same.

**Tests.** TestOneBlocksLengthOfZerosIsNoticedAfterACleanStop. TestZerosOverTheLastBatchAreNoticedAfterACrash is expected to fail.

**Checked** by someone who did not write the fix: the first test fails with one empty batch. TestDamageIsHarmlessOrMakesBlank passes with 300 seeds, and both tests pass repeatedly under the race detector.
