# field-2. A dropped download was called damage

**Found by** a model that tried other projects' reported bugs.

**How it showed.** `restore` and `--verify` said `snapshot is damaged: cut short` of a sound base. The manual then advises removing the file.

**Cause.** `net/http` reports a short body as `io.ErrUnexpectedEOF`, which the reader of snapshots takes for a short file.

**Fix.** A download goes on from its offset. After five requests that bring nothing it fails, with an error of its own. In the other direction, a failed copy no longer passes its error's type to the uploader, which took a node's hang-up for the end of the base, and stored it short.

**Cost.** None.

**Tests.** TestAFailedDownloadIsResumedAndNeverCalledDamage, TestAHangUpOfANodeDoesNotPassForTheEndOfABase.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
