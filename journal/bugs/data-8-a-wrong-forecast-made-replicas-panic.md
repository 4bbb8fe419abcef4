# data-8. Two encoded writes put a group into a loop of panics

**Found by** a model that tested data and transactions.

**How it showed.** A sequence whose part, `DEL k`, had the sequence's own ID was followed by another `DEL k`. Every replica panicked, and again at each start.

**Cause.** The forecast took the part for a resend, and the machine executed it. The leader then logged the second `DEL` as an effect on a key that was gone.

**Fix.** Such a part no longer reaches a log: see [guards-8](guards-8-one-command-made-snapshots-unloadable.md). A forecast that finds one in an older leader's entry becomes unsure.

Below level 10, a replica first tests that a decided write's effects fit its keys. If they do not, the write changes nothing, and its reply is an error. No replica of d0d74786 got past that entry, so nobody has heard another reply.
The write still takes its versions, because the tokens of later watches were worked out from them.

**Considered, and not built.**

- Ignoring just the effect that does not fit. A `PEXPIRE` would then report success for a key that is not there.
- Running the machine itself over the overlay, and deleting the forecast's walk through a sequence. The overlay would need outcomes, responses and transcripts.
  Instead the leader cuts a sequence at any write where the two could differ, and the fuzz test compares them.

**Not mended.** Other writes that d0d74786 decided on that wrong forecast keep their logged results, if their effects fit.

**Cost.** Until `finalize`, one more lookup for each decided delete, append or change of a deadline.

**Tests.** TestAnOldEntryWithEffectsThatDoNotFitIsApplied and FuzzEncodedWrites in `internal/core/machine`. The latter sends entries with colliding IDs and damaged bytes through the check, the forecast, the machine and a reload.
