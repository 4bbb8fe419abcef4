# M18. A group waited for ever for an empty voter that the map did not list yet

**How it showed.** The power failed just after a move, and the new voter lost its disk. Its empty node was admitted, but the group never elected a leader, while `status` said to wait.
With three replicas, `recover` could vouch for the other two. With two lost disks of four, it failed.

**Cause.** The map's members lag by a second or more. A node without a replica made one only on the word of a map or of a leader, so this one had none to vote with. The cold election needed its vote.

**Fix.** A node that has yet to rejoin a group also makes its blank replica once any members that it has heard of list it. Those were once committed, like a map's.
The proof already lets a replica be created on the word of a map of any age, so it is unchanged.

**Cost.** None is known. No format changes.

**Tests.** TestAnEmptyVoterThatTheMapDoesNotListYetMendsItself. It puts back older maps, in place of a power cut at the right moment.

**Checked** by a model that did not write the fix: its test fails without it. The step `create` of the proof of tombstones covers the new call, since a node hears only of members that were committed.
In the simulator, an emptied node was left with old members that still listed its removed replica, in groups of three, four and five. It made that replica again, as an old map would have had it do.
But nothing committed there in three grace periods, the node did not count as rejoined, and the replica was destroyed once the cut had healed.
