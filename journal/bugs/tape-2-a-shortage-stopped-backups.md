# tape-2. `backup` failed, with a false reason, amid plain writes with large replies

**Found by** a model that read the fixes to the operator's tools.

**How it showed.** A small node served `GETEX`s of 200 KB. Three backups of four said that "the group commits nothing". d0d74786 did the same.

**Cause.** A node shows that its copy is current by committing an empty write. It had no room for that write's outcome, and tried only once.

**Fix.** The node's own writes, for backups and salvages alike, are tried again after `no-room`. That shortage ends whenever the outcomes grow old, so a backup can take a few seconds longer.
To let empty writes pass a shortage would have let any client fill the memory with them.

**Test.** TestABackupAmidLargeRepliesIsMadeAndFitsOnALikeNode, which failed three times of three without the fix.
