# suspect-5. A restore far short of its time exited with 0

**Found by** a model that tried suspected losses on real processes.

**How it showed.** Without its newest segments, an archive restored to `--until` with 80 of 100 earlier sales missing. A backup that had exited with 3 was restored without a word.

**Cause.** Any cut before that time would do, however far. No restore looked at whether the groups were of one instant.

**Fix.** A restore, also with `--tag`, refuses a cut that is more than two intervals and 3 s short of `--until`, and prints the time that names that cut. Without `--until` it measures from the archive's last entries, and so does `--verify`. A backup of different instants needs `--accept-apart`; in a pipe, that is noticed before any node has written. The archiver lists its store every 5 s, or in a quarter of the time if that takes long, where it was every 29 minutes ([vault-1](vault-1-an-archiver-reported-cuts-that-no-restore-found.md)).

**Limit.** Without `--until`, an archive that lacks its last files is the same, byte for byte, as one whose archiver stopped then. The restore prints the time that it has reached.

**Cost.** A second run of the command after an outage, and more listings.

**Tests.** TestARestoreFarShortOfItsTimeIsRefused, TestAnArchiveWithoutCutsSaysSo, TestALostFileIsNoticedSoon, TestABackupThatHasLostItsCutSaysSo.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
