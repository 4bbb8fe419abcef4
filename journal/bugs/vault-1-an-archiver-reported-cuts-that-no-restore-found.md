# vault-1. An archiver reported cuts that no restore found

**Found by** a model that had not written it, first by reading and then on real processes.

| Case | How it showed |
|---|---|
| One archiver is frozen, or has no store, for longer than `--keep`. A second goes on, prunes, and stops. | The first wrote segment 3, while the archive ended at 68. `status` said that the last cut was 300 ms old. `restore` exited with 0, and lacked a write that was acknowledged before that cut. |
| The folder is emptied, as by an unmounted volume. | The same fresh age, but nothing could be restored until the next base, six hours later. A restart did not help. |

**Cause.** A free name was taken as proof that a segment continues the archive. Pruning frees names too. Nothing looked at the earlier files again.

**Fix.** A cut counts only if the segment before is still there *after* its own has been stored. Pruning goes from the oldest on, so a pruned name never passes.
That is one more request for each segment. The listing that pruning makes also shows whether the base and every segment since are there.
After either find, the archiver goes on from the archive's true end, with a new base.

**Left.** Files that are removed from the middle were missed for up to a hundredth of `--keep`, until [suspect-5](suspect-5-a-restore-fell-short-in-silence.md). Damage is found only by `--verify`.

**Tests.** TestAnArchiverThatWasAwayDoesNotWriteUnderPrunedNames, TestAnArchiveThatHasLostFilesGetsANewBase.
