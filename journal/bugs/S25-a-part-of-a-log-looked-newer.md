# S25. The readable part of a log looked newer than the whole, which never came back

**How it showed.** Found by a model that did not write the code, while trying to break the fixes for logs that are set aside.
A new leader replaced an entry with one of a lower term, as Raft allows. A start could read the log only up to that change, and set it aside.
The replica stayed blank at every later start, though all files could be read.

**Cause.** The start kept the replaced entry. A replica [takes its old log back](S6-a-failed-read-deleted-a-file.md) only if that is no less up to date than its present one, and the present one ended in a higher term.

**Fix.** A start that cannot read all of a log keeps only the entries that it knows to be committed. Nothing can have replaced those. The rest stay in the log that is set aside.

**Cost.** If that log never becomes readable and the replica is the source of a lossy recovery, it also lacks the last entries before the unreadable part, whose commit it had not noted. No format changes.

**Tests.** TestALogComesBackThoughItsReadablePartHadALaterTerm fails without the fix. It was not tried on real nodes.

**Tested** by a model that did not write the fix: the change was read. In the 208 faulty starts of [S20](S20-an-older-snapshot-voided-its-log.md), a segment at some node was made unreadable about 200 times, and every group came back whole. An entry that is replaced by one of a lower term was not arranged on real nodes.
