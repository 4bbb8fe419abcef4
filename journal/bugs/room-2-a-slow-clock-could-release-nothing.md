# room-2. In a shortage, a gateway with a slow clock could release nothing

**Found by** a model that tested the fix of [core-1](core-1-a-refused-transaction-committed.md), which caused it.

**How it showed.** Under a flood of refused holds, a gateway whose clock was 8 s slow got `no-room` for 100 releases of 100.

**Cause.** Closing a second voided all its unused IDs. I had reckoned that a new ID would help, but each new ID of that gateway was in a closed second too.

**Fix.** A closed second keeps a Bloom filter of its refusals, at 2 bytes each in place of 40. About one unused ID in 400 is void by chance, and a new one does help.
A group keeps 2 MiB of filters, which is a million refusals. Beyond that, or while brief outcomes are at their hard limit, the oldest second loses its filter, and all its unused IDs are void.

The same model found that with brief outcomes at their hard limit too, 86% of releases got `no-room`, whatever their clock (**room-4**). The present second was closed at its first refusal.
It now gets 4,096 rows, and then a filter of their size, which it keeps for 3 s. TestReleasesPassWhileNotEvenRefusalsHaveRoom shows that.

**What is left.** Beside 89,000 refusals a second in one group, 1 release in 100 still needed a second ID. Old unused IDs can be refused too: see [bounds-7](bounds-7-refusals-of-many-dates.md).

**Expected to fail:** TestEveryReleasePassesBesideAFloodOfRefusals. There, 12 releases of 1,000 are refused beside 89,000 refusals, and none beside 100.

**Test.** TestRefusalsGiveBackTheirRoomAndLetNewReleasesPass now has a slow clock, and fails without the fix.
