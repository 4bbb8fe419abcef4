# S50. A node overwrote a data folder that was mounted while it ran

**How it showed.** Three nodes started before their volumes were mounted, and so were empty and advised `init`. The operator mounted the volumes, and ran `init`.
The nodes wrote a new identity and empty snapshots over the real ones. After a restart no replica had the data, and the real snapshots were gone.

**Who found it.** A model that did not write the change, in a review of the fixes. [S38](S38-a-late-mount-was-overwritten.md) had left the case unchecked.

**Cause.** Only the log kept to the folder of the start. The small files and the snapshots went by path.
A replacement that was already running could likewise write its `map`, with its higher incarnation, beside the volume's old log.

**Fix.** The store opens the data folder once too, and names its files relative to that.
An empty node whose folder has been mounted over also stops when it would become a member. Otherwise it would found a cluster, or end the real folder, from one that the next start cannot see.

A late mount of `snapshots` alone still goes by path, on purpose. The node's next snapshots then land where the next start looks for them.
They take the place only of the same replica's, and come from a leader that has a majority. That is argued, not tested.

**Cost.** One more open file.

**Tests.** TestAFolderThatIsMountedOverARunningStoreIsLeftAlone and TestAnEmptyNodeWhoseVolumeIsMountedLateJoinsNoCluster each fail without their half of the fix.
On real nodes with bind mounts and 200 MB of writes, the first case lost the group before the fix. After it `init` fails, and a restart serves the old key. Each ran once.

**Found again** by a testing model, on real processes, in a build from before the fix. In a rolling restart each node started just before its volume was mounted. After the next restart 200 sold seats were free, and `status` was healthy.
A model that did not write the fix ran that case with it, once. Two of the three nodes exited as replaced, and reads were refused. With the volumes unmounted, every seat was sold.
The advice did not lead there: that is [M70](M70-a-replaced-volume-hid-its-successor.md).

**Not checked.** A member that is already running does not notice the mount; its next start says that the volume has been replaced.

**Tested** by a model that did not write the fix: on three real nodes with bind mounts, `init` after a late mount failed, and a restart served every key. After late mounts in a rolling restart, two nodes exited as replaced, and every seat was sold once the volumes were unmounted. Each ran once.
