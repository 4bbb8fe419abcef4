# S34. A disk that had been full for a moment failed later, when it had room

**How it showed.** Found by a testing model, on real processes. Five disks were full for two seconds, and every write committed. Room was made, and `status` found no trouble.
One segment later, the nodes said `disk has failed: ... no space left on device`, with 1.4 GB free, and most groups had no leader.

**Cause.** The log's next segment is made ahead of time. An error in that was kept until the writer needed the segment, and then failed the log.

**Fix.** If that error says that there was no room, the writer makes the segment when it needs it. Other errors are not tried again.
A free segment whose reuse has failed is removed, since nothing lists it any more.

**Cost.** That one batch waits while the segment is made. A disk that is still full then fails the log, as before, and its node needs a restart.

**Tests.** TestADiskThatWasFullForAMomentDoesNotFailTheLogLater fails without the fix. The testing model's script fails before it, and passes after it. A quota (`EDQUOT`) was not tried.

**Tested** by a model that did not write the fix: the first case passes on real nodes. In eight more rounds a disk was filled, freed and its node killed under load: no write was lost, no log was damaged, and no disk failed after it had room. In two rounds a disk failed while it was still full, for a segment and for a snapshot. Errors after a segment's rename were only read.
