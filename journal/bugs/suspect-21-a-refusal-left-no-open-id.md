# suspect-21. A write that only its node or connection had refused ran after later ones

**Found by** a model that tried suspected losses on real processes.

**How it showed.** `HSET` was refused before `finalize`, and `DEL` ran. The pipeline was resent afterwards, and left the key. A login or a new role between the copies did the same.

**Cause.** Only some refusals left an ID open.

**Fix.** All do, unless the words are at fault. See [entry 432](../432-one-rule-for-a-refused-copy.md).

**Test.** TestAWriteThatOnlyItsConnectionRefusedDoesNotRunAfterLaterOnes.
