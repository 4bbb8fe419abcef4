# shop-4. An archiver whose user was no admin ran on

**Found by** a model that built a shop from the manual.

**How it showed.** It warned once a minute, and stored nothing.

**Cause.** It tried its access with a verb that any user may send.

**Fix.** It begins with one of the archive's verbs, and exits if that is refused. A later refusal ends it after 15 s.

**Cost.** None.

**Tests.** TestAnArchiverWithoutTheRoleEndsAtOnce, TestAnArchiveOfASecureClusterNeedsAnAdmin.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
