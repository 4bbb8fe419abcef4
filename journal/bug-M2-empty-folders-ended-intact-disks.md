# M2. Nodes that started on empty folders by mistake ended their intact disks

**How it showed.** After a power cut, three of five nodes started before their volumes were mounted. Each was admitted as a replacement.
Started on their real folders, each exited with status 5, and told the operator to delete the only copies of acknowledged writes.

**Cause.** Any empty applicant under a listed name got a higher incarnation, and that cannot be undone. `init`, which an empty node advises, gave out incarnations too.

**Fix.** A member surveys the nodes first. It gives an incarnation only if, in each group of the applicant, a majority of the voters answer with their logs, on other nodes.
Those hold every acknowledged write. Otherwise the applicant waits and says why, and nothing is stored. `init` now has an emptied node apply in the same way.

We count the logs that are there, not the nodes that are empty. A count of empty nodes misses a dead voter, and applicants that ask different members at once; it would need an agreement
among members that have no leader. A flag such as `--replace` would need an operator for every lost disk, or would end up in every unit file.

**Cost.** An admission takes a survey, so a second more if a node is silent. A node waits as a whole: while one of its groups lacks such a majority, it helps none of its other groups.
If a group has no replica left, its nodes are never admitted again, and the way on is a restore. `status` shows a waiting node as down. The answer to `join` has a new field.

**Not covered.** An empty node beside an old copy that nobody can prove old is still two lost disks. The survey believes the newest members that it hears of, and the map's intent.

**Tests.** TestStartingAMajorityOnEmptyFoldersByMistakeLosesNothing, TestNoOrderOfEmptyNodesEndsTheLastCopies and TestInitDoesNotEndTheLastCopies.
TestWaitingEmptyNodesAreAdmittedOnceTheLossIsAccepted and TestAnEmptyNodeBesideItsOnlyPeerMendsItself show that real losses are still mended.
Two tests relied on an admission by a minority. TestRecoverCountsNoEmptyOrStaleDisk now empties a folder but for its identity, and TestANumberThatOnlyAMinorityKnowsStaysBelowTheMajoritys replaces a spare.
