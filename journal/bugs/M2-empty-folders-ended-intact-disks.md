# M2. Nodes that started on empty folders by mistake ended their intact disks

**How it showed.** After a power cut, three of five nodes started before their volumes were mounted. Each was admitted as a replacement.
Started on their real folders, each exited with status 5, and told the operator to delete the only copies of acknowledged writes.

**Cause.** Any empty applicant under a listed name got a higher incarnation, and that cannot be undone. `init`, which an empty node advises, gave out incarnations too.

**Fix.** A member surveys the nodes first. It gives an incarnation only if, in each group of the applicant, a majority of the voters answer with their logs, on other nodes.
Those hold every acknowledged write. Otherwise the applicant waits and says why, and nothing is stored. `init` now has an emptied node apply in the same way.

We count the logs that are there, not the nodes that are empty. A count of empty nodes misses a dead voter, and applicants that ask different members at once; it would need an agreement
among members that have no leader. A flag such as `--replace` would need an operator for every lost disk, or would end up in every unit file.

Three faults of the first fix were mended later.

- A member that had been down while the groups moved took their new nodes for spares, and admitted them. So if the placement group lacks such a majority, every data group must have one.
- Two lost disks of four replicas had mended themselves, and now waited for `--accept-data-loss`. Half of an even number of voters hold every write, so they are enough again, except during a move.
  There `status` no longer advises an empty node, which would only wait.
- Each application took a survey of its own, every second. Applications now share them, as readers do.

**Cost.** An admission takes a survey, so a second more if a node is silent. A node waits as a whole: while one of its groups lacks such a majority, it helps none of its other groups.
While the placement group and any data group both lack one, no empty node is admitted.
If a group has no replica left, its nodes are never admitted again, and the way on is a restore. `status` shows a waiting node as down. The answer to `join` has a new field.

**Not covered.** An empty node beside an old copy that nobody can prove old is still two lost disks. If only the placement group lacks its logs, the node is admitted unless the known map gives it a replica of that group. That is open, as [M102](M102-an-unseen-move-of-the-placement-group.md).

**Tests.** TestStartingAMajorityOnEmptyFoldersByMistakeLosesNothing, TestNoOrderOfEmptyNodesEndsTheLastCopies and TestInitDoesNotEndTheLastCopies.
TestWaitingEmptyNodesAreAdmittedOnceTheLossIsAccepted and TestAnEmptyNodeBesideItsOnlyPeerMendsItself show that real losses are still mended.
TestAMemberWithAnOldMapDoesNotEndTheLastCopies, TestTwoEmptyNodesOfFourMendThemselves, TestAFolderIsNeededUnlessTheOtherLogsHoldEveryWrite and TestEmptyNodesThatWaitShareTheirSurveys are for the later faults.
Two tests relied on an admission by a minority. TestRecoverCountsNoEmptyOrStaleDisk now empties a folder but for its identity, and TestANumberThatOnlyAMinorityKnowsStaysBelowTheMajoritys replaces a spare.

**Checked** by a model that did not write the fix: the tests fail with the rule taken out. One lost disk mends itself after a power cut with two, three, four and five replicas, and among nine nodes. So do one lost beside one down, and two lost, among five.
Found and mended: the three later faults above, and [M17](M17-a-missing-snapshot-voided-its-log.md). Memberships that are stale in the middle of a move, and the claims of a recovery, were reasoned about and not run.
Both changed tests still catch a planted break. The second now has one group, so that no data group lacks its logs.

**Checked** again, by a model that wrote neither fix. The tests of the old map and of the shared surveys fail without their fixes. In 96 runs with two to five replicas, the power failed node by node during a move,
and the nodes that went last started empty. None showed a lost write, and one hung: [M18](M18-an-empty-voter-that-the-map-did-not-list.md). In 16 runs a survivor started empty just after a recovery had accepted loss, and no write was lost.
With one replica, an empty spare is admitted and an empty voter waits. Half of an even number are safe because a move begins with a learner and never goes below the number of replicas; that is argued, not proved.
`status` judges each group alone, so it can still advise an empty node that then waits for another of its groups. TestANumberThatOnlyAMinorityKnowsStaysBelowTheMajoritys, with one group, catches a planted break.
