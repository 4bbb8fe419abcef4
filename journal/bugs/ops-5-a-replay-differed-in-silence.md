# ops-5. An archive's replay lacked sales, or panicked

Also twins-4.

**Found by** models that tested the operator's tools and the replicas. A restore from a whole archive exited with 0 and lacked sold seats. After a draw, it panicked.

**The cause.** That of [types-1](types-1-replicas-charged-a-range-differently.md), since a replay always starts from a loaded base. And the replay checked only its position.

**The fix.** From level 12 it checks its digest against each entry's, also against those after the cut. If that differs, or an entry does not fit, it fails and names the last sound cut. After an ambiguous entry of level 11 it names the group, and the last cut before that entry.

**Tests.** TestASpoiledArchiveRestoresUpToItsLastSoundCut, on an archive of b01ab46a, and TestAReplayThatDiffersFails.
