# S14. Zeros over the end of the log pass for a torn tail

**How it showed.** TestDamageIsHarmlessOrMakesBlank failed with 1 to 2% of further seeds, always after 2 KiB of zeros. A replica came back without its last records, and not blank.

**Cause.** A bad batch counts as [torn](14-torn-or-damaged.md) if no good one follows. Zeros can leave the very bytes of a shorter log, so nothing within the log can show them.

**Fix.** In part. First, a clean stop writes two empty batches, so no run of damage up to a block long can reach the records and both of them.

Second, the file `log/end` notes the end of the last batch that has records. It is written at a clean stop, and once a second if the log has grown. A log that ends before its note is damaged.

- A note is written only after the batches that it names are synced, so no crash can make it false. One that is old, torn, missing or unreadable says less, or nothing.
- It names the log's salt and oldest segment, so it says nothing of a log that an older release has begun since. `restore` and `recover` only add to the log.
- When a log is set aside, its note becomes its `.aside` mark, so the start that reads that log again checks it too.

A stale note can still speak in two cases, both on a disk that had really lost synced batches under an older release. That release went on and has not passed the noted end,
or it began a new log with the old salt after every needed segment was gone. The first start of this release then makes that node's replicas blank, once.

**What is left.** After a crash, zeros over what was synced since the last note, about a second's worth, still pass for a torn tail. So does damage that takes the note too.
If damage undoes every write that came before an acknowledgement, the disk is byte for byte one that never got the batch, as the open test shows. No start can tell those apart.
A fix could only write in more places before each acknowledgement, in the hope that damage spares one. A note in the same sync will not do: a power cut can keep it and tear the batch, on every node at once.
That leaves a second sync, or a second copy of every batch. Neither was tried.

Such a disk is an old copy. Its replicas start in doubt, so alone it loses no acknowledged write. It counts as the one lost disk, and must not be vouched for.

**Cost.** Two more syncs in a clean stop, and one block written and synced each second while the log grows. No acknowledgement waits for it; speed was not measured.
The log's format is the same, and older releases ignore the file. A copy of a running node's folder that is not of one instant may now count as damaged.

**Tests.** TestOneBlocksLengthOfZerosIsNoticedAfterACleanStop, TestZerosOfAnyLengthAreNoticedAfterACleanStop, TestZerosOverWhatWasSyncedASecondBeforeAPowerCutAreNoticed and TestZerosOverTheEndOfALogThatIsSetAsideAreNoticed.
Against false alarms: TestNoCrashMakesTheNoteOfTheEndFalse, which fails if the note is written before the sync, TestANoteThatAnOlderReleaseHasLeftDoesNoHarm and TestTheLogGoesOnIfItsEndCannotBeNoted.
TestZerosOverTheLastBatchAreNoticedAfterACrash is expected to fail. It now runs on a simulated clock, and compares the whole folder.

**Checked** by someone who did not write the fix, before there was a note: the first test fails with one empty batch. TestDamageIsHarmlessOrMakesBlank passes with 300 seeds, and the tests passed repeatedly under the race detector.
