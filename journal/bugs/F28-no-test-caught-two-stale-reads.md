# F28. Two kinds of stale read could pass the checks

**Found by** a model that listed the known bugs. The audit had passed a planted bug, in which a voter answers a leader's check whatever its term ([journal 147](../147-the-audit-of-the-new-features.md)). It also judged no time to live, and so missed [history-1](history-1-a-stale-time-to-live.md).

**Cause.** A real link that carries a check's answer also tells the old leader of the later term.

**Fix.** In TestVotersOfALaterTermConfirmNoReadOfADeposedLeader, the simulated links pass only checks and their answers. With the bug planted in the replica, or in its responder, the old leader serves a stale read, and the test fails.
TestPlantedBugs now plants both, and history-1, and demands that their stories fail.

The audit's new `time-to-live` compares the `GETV`s of each hold. TestATimeToLiveMustNotRise has its falsified records. One run of `pauses` on d0d74786 still passed it, so the simulator's story is what guards history-1.
