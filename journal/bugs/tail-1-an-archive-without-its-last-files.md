# tail-1. An archive without its last files restored with 0

**Found by** a model that reviewed the fixes. [suspect-5](suspect-5-a-restore-fell-short-in-silence.md) had left it as a limit.

**How it showed.** With the later half of its segments removed, an archive restored without `--until`. The only sign was the time in the last lines, which `--json` hid among its fields.

**Cause.** Nothing recorded how far the archive had got, and a later base was passed over.

**Fix.** [A mark, and the dates of later bases](../535-an-archive-without-its-last-files.md). The restore also says where the archive ends.

**Tests.** TestAnArchiveWithoutItsLastSegmentsIsRefused and TestARestoreSaysWhereItsArchiveEnds.

**What nothing can mend.** An archive that has lost all files after some time is the same as one whose archiver stopped then.

**Expected to fail:** TestAnEarlierCopyOfAnArchiveDoesNotPassForTheLatest
