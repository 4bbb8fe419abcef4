# dsync-1. A paired write could leave its file's new size unsynced

**Found by** a model that read the kernel's history. It was not shown, since the kernel at hand is newer.

**The cause.** Paired writes use `RWF_DSYNC`. Before Linux 6.7, `ext4_dio_write_iter` called `ext4_handle_inode_extension` only after `iomap_dio_rw` had returned, and the sync is inside the latter. Patches to `fs/ext4/file.c` of that time show that order.
So a power cut could shorten a segment that had acknowledged entries. About 1 pair in 200 extends a file.

**The fix.** Such a pair is written and synced in the ordinary way. It costs two `lseek`s for each pair.

**Test.** TestTheKernelIsGivenNoWriteThatExtendsItsFile. The files of the other tests of pairs now have their size beforehand, so that those still reach the kernel's queue.
