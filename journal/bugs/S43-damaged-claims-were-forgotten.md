# S43. A damaged `claims` file let a second lossy recovery void the first

**How it showed.** A group was recovered with loss from one node, which took a write and was then paused. The other survivor restarted with one byte of `claims` changed. A second recovery went ahead without `--abandon`, and the write was lost.

**Who found it.** A testing model, on real processes, after the author of M41's fix had suspected it. The fix is the testing model's.

**Cause.** A damaged file was taken for an empty one, as part of a lost disk. But the node's replica and its spare copy stayed sources.

**Fix.** A node with a damaged `claims` and a spare does not start, and says what to do. Since [S37](S37-a-recovery-left-one-copy.md), a claim that matters has a spare. Any other node still mends itself.

**Cost.** Such a node needs an operator. [S51](S51-lost-claims-and-the-last-copy.md) has since replaced this fix and its test.

**Limits.** It does not cover a spare that is damaged too, or a claim that was taken by an older release or on a failing disk.
A damaged `given-up` is [S52](S52-a-damaged-given-up-was-forgotten.md).

**Test.** TestDamagedClaimsAreNotForgottenWhileASpareIsKept fails without the fix. The testing model's case passes with it.

**Tested** by a model that did not write the fix: on real processes, the first case passes. The node also refused to start, twice in a row, with `claims` empty, cut in half, zeroed or damaged at its start.
But at that commit, a `claims` that was missing altogether was still taken for empty: a second recovery then lost the write, in 3 of 3 runs. That a node without a spare still starts was checked only by the fix's own test.
That testing model's fix is in: a missing file now counts as a damaged one, since a spare is written only after `claims`. The same test holds that.

**Tested** by a model that did not write the fix: with `claims` missing, the node refused to start in 3 of 3 runs on real processes. A node without a spare started, and so did one whose folder was emptied.
No ordinary fault left a spare without `claims`: not 17 kills and 8 disk errors while those are written, upgrades from three older builds before or after a recovery, or a restore. No power was cut, but a trace shows that `claims` and its folder are synced before the spare is.
