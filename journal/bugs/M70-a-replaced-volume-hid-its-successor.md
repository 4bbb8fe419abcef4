# M70. A volume that had been replaced from beneath did not say where the node's data was

**How it showed.** In a rolling restart each node started just before its data volume was mounted, and so replaced it. At the next restart most nodes exited with 5, and said only to delete their folders.
All writes were intact beneath the mounts, but the only way on that was named was `--accept-data-loss`.

**Who found it.** A testing model foresaw it, having lost writes in this case on real processes before [S50](S50-a-late-mount-of-the-whole-folder.md)'s fix. The author of this fix then showed it on real processes.

**Cause.** The message took the replacement to be on another machine.

**Fix.** The message and the manual say to look beneath the mount.

**Cost.** None.

**Test.** TestAReplacedFolderSaysThatItsSuccessorMayLieBeneathIt fails without the fix. In the first case, unmounting brought back every write.

**Limits.** A running member still does not report a mount over its folder.

**Tested** by a model that did not write the fix: the first case ran once on three real nodes. Two exited as replaced, and every seat was sold once the volumes were unmounted. The new sentence of the message was only read.
