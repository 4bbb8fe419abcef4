# data-3. Watching an absent key took a transaction past the leader's bounds

**Found by** a model that tested data and transactions.

**How it showed.** 750 clients each watched an absent key, and read 3 MB in a transaction. With no fault, hundreds got `unknown`, and nodes held 600 MiB against a limit of 384.

**Cause.** When the forecast could not follow a write, it guessed, and counted only the work of its guess. For such a watch it guessed a failure, which is no work.

**Fix.** While the forecast is unsure, a write counts as if each key had the largest value (`eval.UnforeseenWork`): a command in the general form as storing 1 MiB, a read in a transaction as returning it, and a change of a deadline as copying it.
That also holds for a write that the forecast takes for a resend, and for a sequence's read that may not fit.

**Considered, and not built.** Only to guess that the watch holds. If it fails, a value that the transaction would have deleted stays, and every `COPY` of it that follows is free again. The test has that case.

**Cost.** While the forecast is unsure, a group takes about 16 scripts, other general commands or transactions that read, in each round of replication. That was 14,000 scripts a second on four cores, against 59,000.
The compact writes, such as `SET`, `DEL`, `INCR`, `TXN` and those on pools, are not held back. That lasts for a round after some rare events. At first it lasted while outcomes had no room: see [kernel-3](kernel-3-a-shortage-let-in-16-releases-a-round.md).
At first every watch of an absent key was such an event: see [meter-2](meter-2-a-watcher-held-up-other-clients-scripts.md).

**Tests.** TestALeaderBoundsTheWorkThatItHasNotApplied in `internal/core/machine`.
