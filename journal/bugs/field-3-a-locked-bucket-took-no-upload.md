# field-3. A bucket with Object Lock took no upload, and the archiver ran on

**Found by** a model that tried other projects' reported bugs.

**How it showed.** No upload had a checksum, which such a bucket demands. The archiver only warned, as it did under an expired token.

**Cause.** No checksum was asked for, and every error was tried again for ever.

**Fix.** Uploads have `Content-MD5`. The archiver exits once a task has met refusals, and no success, for 15 s. The test of `If-None-Match` no longer takes any error for a pass. This was tried on SeaweedFS and on mocks, and not on AWS.

**Cost.** An MD5 of every file.

**Tests.** TestAnArchiverEndsOnlyOnARefusalThatLasts. The bucket of every simulated test demands the checksum.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
