# M102. An empty node can end a copy of the placement group that has moved to it unseen

Open.

**How it showed.** In a unit test of the rule for admitting empty nodes. The placement group has moved to other nodes, and no node that answers has heard of that. Each data group has a majority among those that answer.
The new voters start on empty folders by mistake. They look like spares, so they are admitted, and their real folders never count again.
By argument, the placement group then needs `recover --accept-data-loss` from an old voter, and loses its later changes of the map and the settings. If no old voter has a replica left, it needs a restore. The data groups keep their writes and serve.

**Who found it.** The author of [M2](M2-empty-folders-ended-intact-disks.md)'s fix recorded it as a limit. A model that did not write the change showed it.

**Cause.** While the placement group lacks a majority of logs, any data group is taken to have perhaps moved to the applicant. The placement group itself is not.

**What was tried.** That exception was taken out. No empty node is then admitted while the placement group is down, which [the guarantees](../../docs/guarantees.md#membership) promise, and TestReplacementHoldsWhilePlacementIsDown failed.
The nodes that answer see the same whether or not the placement group has moved, so no rule of theirs keeps both promises.

**What to do.** Let a node start only once its volume is mounted.

**Test.** TestAFolderIsNeededIfThePlacementGroupHasMovedToItUnseen is expected to fail. It was not run on real processes.

**Ended:** an empty folder is admitted only by a commit in the placement log. See [journal 84](../84-one-rule-for-empty-folders.md).
