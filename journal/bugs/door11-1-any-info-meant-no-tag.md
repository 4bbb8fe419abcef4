# door11-1. ioredis's adapter took any `INFO` to mean that there is no tag

**Found by** a model that tested the packages and adapters.

**How it showed.** Behind `--tag`, without the ready check, a program sent `INFO memory`, and later lost the reply to a watched `EXEC`. The adapter named a bare ID, and `CANCEL` at a node called 6 committed writes of 8 `not-applied`.

**Cause.** Only the section `Server` has the prefix.

**Fix.** A reply without that section teaches nothing. It has no cost.

**Test.** The way `other-info` of TestAnAdaptersWordForAWriteInDoubtNamesTheProxysTag.
