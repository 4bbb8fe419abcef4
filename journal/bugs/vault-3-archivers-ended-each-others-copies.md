# vault-3. Archivers ended each other's copies

**Found by** a model that tested the operator's tools, by reading.

**How it showed.** It was not shown on real processes. On a store that takes 6 s for a segment, a standby took over between two, which ends the base under way. Two archives of one cluster shared one export at each node. A standby knew only the addresses from its start.

**Cause.** A standby waited three intervals, whatever the store's delay. A node had one exporter for bases.

**Fix.** The wait allows for twice the time of the standby's own last segment. A node has two exporters for bases. A standby also tries the addresses in the last segment.

**Cost.** A node may keep the old values of one more group.

**Tests.** TestTwoArchiversOnASlowStoreFinishABase, TestTwoArchivesDoNotEndEachOthersCopies, TestAStandbyFindsNodesThatHaveAllMoved.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
