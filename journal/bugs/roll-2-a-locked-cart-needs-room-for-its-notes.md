# roll-2. At the memory limit, a locked cart without notes cannot be finished

**Fixed** at level 11, where [the server finishes carts](../284-the-server-runs-the-cart.md), and its steps pass the memory limit. The rest is as it was before. Nothing is lost, and no answer is wrong. d0d74786 does not have it.

**Found by** a model that tested the upgrade.

**How it showed.** A gateway of d0d74786 died after its cart's last lock, and the group then reached its memory limit. In three runs of three, the new package left the seats locked, since the step `sold` got `OOM`.

**Cause.** That step leaves a note, which tells a sold part that was deleted from one that a restore has lost. If the lock's note was never made, or is over seven days old, that adds a key. The repair's script does the same (read).

**Not mended.** A script cannot catch that error, since growth is judged after it has run. These ways were argued, and not built:

- To sell first, and leave the notes in a further step, changes the seats' values. But the call still fails at that step, unless every package learns to ignore its error.
- Either way, a sold part is then without a note for as long as there is no room. To delete a show is how an operator makes room, and such a cart would from then on look torn.

As it is, the locks do not expire, and the cart is finished once there is room.

**Test.** TestALockedCartWithoutNotesIsSoldAtTheMemoryLimit.
