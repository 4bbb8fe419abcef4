# tape-1. `restore` refused a backup on the very nodes that it came from

**Found by** a model that read the fixes to the operator's tools.

**How it showed.** Three nodes with a limit of 16 MiB held 2 MiB of keys, and served plain `GETSET`s of 20 KB. Their backup was whole, but `restore` said that it did not fit on them.

**Cause.** The check that mended backup-2 counted the replies of the last second's plain writes against the memory limit. A serving node gives those an eighth of the process's memory beyond it.

**Fix.** They no longer count there. They still count against the process's memory and the disk, as on a serving node.

**Test.** TestABackupAmidLargeRepliesIsMadeAndFitsOnALikeNode. Without the fix, a form of it with two restores failed in one run of three, since that depends on the backup's moment. It now has four.
