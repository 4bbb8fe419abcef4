# room-1. A write that deleted a key and set it again passed for a release

**Found by** a model that tested the fix of [reports-4](reports-4-a-lock-could-not-be-released.md), which caused it.

**How it showed.** One client repeated `MULTI`, `DEL`, `SET`, `EXEC` on one key. Its outcomes reached 84 MiB, of a budget of 6.

**Cause.** Releases have no budget, since each uses up a key. The new rule asked only for a delete among the effects. The old rule had a second guard, that the key be unchanged since the threshold, and that had gone with the threshold.

**Fix.** A deleted key must still be absent when the write ends. That also holds for a `TXN`, which had the same gap.

**Test.** TestAWriteThatSetsWhatItDeletesIsNoRelease fails without the fix.
