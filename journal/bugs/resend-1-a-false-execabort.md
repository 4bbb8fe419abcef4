# resend-1. A copy of a committed transaction got `EXECABORT`

**Found by** a model that had not written it. `MULTI`, `EVALSHA digest 0`, `INCR key`, `ONCE id EXEC` committed at one proxy.
Its copy got `EXECABORT` at a proxy that lacked the script, which with `ONCE` says that no copy has run.

**Cause.** The unknown script had no key, and was taken for slot 0. The next key then made the transaction cross slots, so its ID was not cancelled.

**Fix.** 96e50b37: such a script names no slot.

**Test.** TestEveryCopyOfAOnceGetsTheFirstOnesReply.
