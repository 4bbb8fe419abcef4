# ops-4. Bursts of writes left an archive without cuts

**Found by** a model that tested the operator's tools.

**How it showed.** Eight writes of 1 MB to one tag, each second, left one cut in 30 s, and a full copy after each gap. A restore exited with 0, and had 0 to 12 of 30 sales.

**Cause.** A log was trimmed to the budget for a lagging member, 4 MiB or half the group, whatever an archive had read. One group's gap voided the base of all.

**Fix.** What an archive has not stored may take all that the node has to spare for logs, a sixteenth of its memory. Gaps in fewer than half of the groups are mended by *patches*, copies of those groups alone, also while a base is being taken. The same run now has 30 cuts and no gap.

**Cost.** Nodes took some 150 MB more under 90 MB of writes a second. A segment with patches has version 2, which is written only at level 12.

**Tests.** TestANodeKeepsABurstThatAnArchiveHasNotRead, TestAGapCostsOnlyItsOwnGroupACopy, TestAnArchiveCopiesOnlyTheGroupThatHasLostEntries, and the simulator's script `archive`.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
