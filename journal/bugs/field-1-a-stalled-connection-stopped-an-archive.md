# field-1. One stalled connection stopped an archive, in silence

**Found by** a model that tried other projects' reported bugs, and as ops-7 by a model that tested the operator's tools.

**How it showed.** After one stalled upload of a base there was no cut and no warning for 25 minutes. A stalled download hung `--verify`.

**Cause.** Only segments' uploads had a deadline. The library limits the wait for a reply, and not a body.

**Fix.** The transport ends any request that stands still for 15 s, and the library repeats it. A segment's deadline grows with the store's delay, so that one which answers in 6 s gets cuts. Whatever the cause, as with a folder whose mount hangs, the log says when no cut has been stored for 30 s beyond `--every`. The alert fires before the first cut too, and keeps itself alive until there is one.

**Cost.** An archive that is given up on purpose alerts until its rule is removed.

**Tests.** TestAStalledUploadOfABaseIsRepeated, TestASlowStoreGetsCuts, TestAnArchiveWithoutCutsSaysSo, and `deploy/alerts_test.yml`.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
