# M13. With one replica, the placement group's node could not change its address

**How it showed.** That node was started with its folder at a new address. The others looked for it at the old one for good, and their `status` advised a restore.

**Cause.** A node asked only other nodes to list it. They need the placement leader for that, and could not reach it.

**Fix.** A node that has moved and leads the placement group lists itself. Its controller then gives the others the new map.

**Cost.** None that was measured. No format changes.

**Tests.** TestThePlacementGroupsOnlyNodeCanChangeItsAddress.

**Checked** by a model that did not write the fix: the test fails with the fix taken out. Reading the code found nothing more.
