# conn10-5. One lost reply cost redis-py the answers of a pipeline's writes

**Found by** a model that tested the adapters.

**How it showed.** A resent pipeline had a `GET` of one tag and a hold of another. It raised `REFUSED`, while the seat was held.

**Cause.** The fix of [suspect-7b](suspect-7b-a-resent-pipeline-read-its-own-future.md) refused a resent read with any write behind it, and redis-py raises a pipeline's first error in place of all replies.

**Fix.** The adapter for redis-py refuses the read only if the server promises it an order: if a later write may share its slot, or either command concerns all slots. It takes every argument for a key, and so needs no table of keys.
Comparing tags alone would be wrong behind `--tag`, where all keys have one slot, so it first asks `INFO`. The error now says to repeat only the read.

**Cost.** One more round trip for such a resend. A read that is refused still raises, unless the pipeline has `raise_on_error=False`. ioredis and go-redis give each command its own reply, and keep the wider rule.

**Test.** TestRedisPyRefusesAResentReadOnlyIfAWriteHadToWaitForIt.
