# S14. Zeros over the end of the log passed for a torn tail

**How it showed.** TestDamageIsHarmlessOrMakesBlank failed with 1 to 2% of further seeds, always after 2 KiB of zeros. A replica came back without its last records, and not blank.

**Cause.** A bad batch counts as [torn](../14-torn-or-damaged.md) if no good one follows. Zeros can leave the very bytes of a shorter log, so nothing within the log can show them.

**Fix.** It took three steps. Two empty batches at a clean stop covered a block's length of damage. A note of the log's end, written once a second, covered all but the last second before a crash.

Now each batch is also written to the file `log/end`, behind a note that the log is durable up to where that batch begins. The two files are written and synced side by side, and an acknowledgement waits for both.
A log that ends before its note is damaged. One that ends at its note is completed from the copy, if that is whole.

- A note without the copy would not do. If it names the batch being written, a power cut can keep it and tear that batch, on every node at once. If it names the one before, it leaves out the last.
  With the copy a start need not know whether the batch was torn or lost since: adding it is right in both cases.
- A note after the batch's sync would do, but would double the time that an acknowledgement waits for the disk.
- No note is written over the one before, so a power cut cannot spoil the copy of a batch that was acknowledged.
- A note names the log's salt and oldest segment, so it says nothing of a log that an older release has begun since. A copy is added only to the batch that it followed.
- When a log is set aside, the file becomes its `.aside` mark, so the start that reads that log again uses it too.

A stale note can still speak in two cases, both on a disk that had really lost synced batches under an older release. That release went on and has not passed the noted end,
or it began a new log with the old salt after every needed segment was gone. The first start of this release then makes that node's replicas blank, once.

**Limit.** Damage that undoes the last writes in both files leaves, byte for byte, a disk that never got them. That holds for any number of copies.
It is the old copy of [the fault model](../../docs/fault-model.md): its replicas start in doubt, and it counts as the one lost disk.
If `log/end` cannot be written, the node logs a warning and goes on with one copy.

**Cost.** The log's bytes are written twice, with twice the syncs; the node's metrics count them once. A start and a clean stop take one more sync each. `log/end` grows to at most three of the largest batches, and a node keeps one more buffer for a batch.
So every batch with records has a second sync, beside the first and not after it. Three runs of each build, in turn, on two cores and a virtual disk with a write cache, gave these medians:

| | With the note alone | With the copy |
|---|---|---|
| one batch of 400 bytes | 0.15 to 0.19 ms | 0.23 to 0.24 ms |
| one batch of 64 KiB | 0.27 to 0.30 ms | 0.34 to 0.36 ms |
| one batch of 1 MiB | 0.47 to 0.68 ms | 0.70 to 0.73 ms |
| BenchmarkBusy, at 170 MB/s: a batch | 0.35 to 0.42 ms | 0.52 to 0.64 ms |
| BenchmarkBusy: CPU for a GB | 0.74 to 0.85 s | 1.56 to 1.66 s |

A disk that serves syncs one after another, or is at its limit in bytes or operations, will take up to twice as long for a batch. None was measured.
Five nodes on two cores, at 10,000 operations a second, settled the median write in 5.2 and 6.5 ms before, and 6.4 and 6.5 after. The published results are from before, and the peak rate was not measured again.
The segments' format is the same, and older releases ignore the file, so the version stays. A copy of a running node's folder that is not of one instant may now count as damaged.

**Tests.** TestZerosOverTheLastBatchAreNoticedAfterACrash, TestZerosOverTheFirstBatchAfterAStartAreNoticed, TestZerosOverWhatWasSyncedBeforeAPowerCutAreNoticed, TestZerosOverTheEndOfALogThatIsSetAsideAreNoticed, TestZerosOfAnyLengthAreNoticedAfterACleanStop and TestOneBlocksLengthOfZerosIsNoticedAfterACleanStop.
Against false alarms and wrong copies: TestNoCrashMakesTheNoteOfTheEndFalse, TestANoteThatAnOlderReleaseHasLeftDoesNoHarm, TestACopyThatAStartDidNotSeeRaisesNoAlarm, TestACopyIsNotAddedToAnotherBatchThanItFollowed, TestALogThatIsSetAsideKeepsTheBatchThatItsCopyGaveIt and TestTheLogGoesOnIfItsEndCannotBeNoted.

On real nodes, all three were killed just after a write, and each log was zeroed from that write on. With the note alone the write was gone and nothing was logged; with the copy it was read back.
Seventeen stops of all nodes under load, most by SIGKILL, with changes to 480d76c's build and back, raised no alarm and lost none of the last writes before each.

**Checked** by a model that did not write them: the two empty batches, and the note of once a second. The first test of that step fails with one empty batch. The note left the case above, and was lost if it could not be read when its log was set aside. The copy came of that check.

The copy was checked by a model that did not write it, who found two faults and mended them, each with a test that failed before.
The first batch after a start was not protected, since the start's own note for that place hid its copy. And a log that was set aside could lose a batch that it had only from an unsynced copy, as in [S23](S23-a-log-was-set-aside-unsynced.md).

That model also checked the changed tests. With the note, TestZerosOverTheLastBatchAreNoticedAfterACrash stayed as strict: it had the same damage and the same demand, and compared more files.
With the copy it is stricter, since the entry must be there and blank no longer passes. The test of zeros over what was synced a second before a power cut now allows no such second, and cuts at every point.
It accepts a whole replica as well as a blank one, since the copy can now make it whole.

After those two changes, 5,600 random histories of the store lost nothing and left no intact log blank. They had power cuts, failed reads and writes, and missing snapshots.
In 2,500 of them a quarter of the writes and syncs of `log/end` failed, some halfway, and another 2,500 allowed zeros as damage. That model is not in the repository.
On three real nodes, folders of 2cad112 and 480d76c were upgraded after a SIGKILL, and their backups restored. A write that was zeroed in all three logs was read back. No real power cut was tried.

**Tested** by a model that did not write the fix: three real nodes were killed under load 84 times. In 64 of those the last batch of every log was covered with zeros or random bytes, and every write was read back, with no alarm.
In the other 20 one log lost three or more batches, and its node said so each time. No power cut was tried. The tests that the copy changed were read, and are as strict: the old case of a torn last batch remains, with its copy damaged too.
