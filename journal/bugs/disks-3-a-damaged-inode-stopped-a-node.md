# disks-3. A damaged inode kept a node from repairing itself

**Found by** a model that tested disks, as a lead, in one run.

**How it showed.** The node exited at each start with "structure needs cleaning".

**Cause.** Only `EIO` and `ENODATA` counted as an unreadable file, from which a node recovers by its peers. ext4 and XFS report damage to their own records as `EUCLEAN` or `EBADMSG`.

**Fix.** Those count too. On a real ext4 volume that repairs the log, but [a snapshot needed more](bounds-4-a-damaged-inode-keeps-its-name.md).

**Test.** TestAFileSystemMayReportDamageToItsOwnRecords.
