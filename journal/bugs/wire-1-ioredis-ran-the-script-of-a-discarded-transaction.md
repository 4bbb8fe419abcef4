# wire-1. ioredis ran the script of a discarded transaction

**Found by** a model that tested the clients and connectors.

**How it showed.** After `SCRIPT FLUSH`, a transaction got `EXECABORT`, and its script overwrote a sale all the same.

**Cause.** The server said `NOSCRIPT` as the command was queued. At that word ioredis sends the script again, by itself.

**Fix.** The adapter sends a transaction's scripts with their source. For ioredis without it, the server's refusal inside `MULTI` no longer has that word.

**Cost.** The source is sent with each transaction.

**Test.** TestIoredisSendsNothingLateOrOutsideItsTransaction/forgotten-script, and TestAnUnknownScriptInATransactionDoesNotMakeIoredisRunItAlone.
