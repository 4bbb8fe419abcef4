# vault10-1. A spell of wrong clocks at the nodes spoilt an archive's history

**Found by** a model that tested the fixes of suspect-12 and suspect-13. No release had it.

**How it showed.** The nodes' clocks were wrong for 20 s. At 15 s slow, `restore --until` exited with 0 and had the mistake. At three days slow, all earlier history was pruned. At an hour fast, sound cuts from after the spell were refused.

**Cause.** Those fixes dated cuts by the cluster alone, and the search assumed that dates only rise.

**Fix.** A cut has the archiver's date too if that differs, and each header says where a date last fell. Pruning needs both dates to be old. A restore searches each stretch by both, and refuses a time that they leave in doubt.

**Cost.** Two fields in the header, which b01ab46a ignores. While the clocks differ by seconds, `--until` may take a second command, and more than `--keep` is kept.

**Tests.** TestASpellOfWrongClocksAtTheNodesSpoilsNoHistory, TestATimeThatTwoCutsHaveIsRefused, TestACutWithAnOldDateDoesNotPruneYoungerOnesBeforeIt.

The options are in [450](../450-an-archive-that-says-when-it-fails.md#two-dates).
