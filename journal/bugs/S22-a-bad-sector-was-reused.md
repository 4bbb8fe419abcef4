# S22. A segment with a bad sector was reused, and cost the node its next log too

**How it showed.** Found by reading, and shown in a test of the store. One block of a segment could not be read, so the node started blank, and rejoined. The file was then reused for a new segment.
A restart before the log had reached that block could not read the file. The node was blank again, and this time no later start could bring back what it had acknowledged.
Nodes that had each mended such a fault could so lose their logs in one power cut.

**Cause.** Once no replica needs an [unreadable log](S6-a-failed-read-deleted-a-file.md), its segments are reused like any others. They are not cleared, and a start reads the whole file.

**Fix.** A free segment that the process has neither read nor written is removed, and a new file is made. At first it was read, which caused [S24](S24-a-write-waited-for-a-free-segment.md).
That also covers a restart between the fault and the reuse, which forgets which file it was.

**Cost.** After a start, each free segment that it had skipped is made anew, in the background. Speed was not measured. No format changes.

**Tests.** TestASegmentWithABadSectorIsNotReused. No real bad sector was tried.

**Tested** by a model that did not write the fix: a real node got EIO for every read of one segment, and rejoined. Over the next 200 MB of writes that file was removed and not reused, and a restart of all nodes kept the data. No real bad sector was tried.
