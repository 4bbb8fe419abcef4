# ops-2. An archiver that started on a full volume never pruned

**Found by** a model that tested the operator's tools.

**How it showed.** Restarted with a shorter `--keep`, it stored nothing and removed nothing.

**Cause.** Pruning began after the first segment was stored.

**Fix.** It also prunes while storing fails. One that merely stands by still does not, since its `--keep` may be shorter.

**Cost.** None.

**Tests.** TestAnArchiverThatStartsOnAFullStorePrunes.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
