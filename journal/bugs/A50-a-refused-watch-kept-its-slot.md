# A50. After one refused `WATCH`, a pooled connection said `CROSSSLOT` for good

**How it showed.** A node had no majority for two seconds, and refused one `WATCH`. Once the cluster was healthy, 200 of 200 transactions on other slots failed with `CROSSSLOT`, in redis-py and in go-redis.

**Who found it.** A testing model, on real processes.

**Cause.** The refused `WATCH` left its keys and its slot on the connection. These libraries send `UNWATCH` only after a `WATCH` that succeeded, so each later caller got the connection as it was, and failed at its own `WATCH`.

**Fix.** A `WATCH` first forgets the earlier keys and their slot, if any earlier `WATCH` has failed. Only the failure itself is kept, and the next `EXEC` ends it.

**Cost.** That one `EXEC` is still aborted, though it may be another caller's. The node cannot tell this from one caller who pipelined two `WATCH`es, and whose transaction must not run without the first. The protocol now says so.

**Test.** TestARefusedWatchDoesNotBindItsConnectionToASlot fails without the fix. The first case was run again: each library had one `EXECABORT` and 199 successes. Other libraries were not tried.

**Tested** by a model that did not write the fix: the first case again gave one `EXECABORT` and 199 successes in each library. About 86,000 transactions then followed random `WATCH`es: good, malformed, too large or refused in an outage, pipelined or not, on plain and tagged connections, under 55 kills and pauses. None ran after a write to a key that it meant to watch, or with such a key unwatched, and no refused `WATCH` kept its slot. One ran after a refused `WATCH` whose keys were all watched already, which is safe. The protocol said `EXECABORT`, and now names this case. The hard limit on memory was only read.
