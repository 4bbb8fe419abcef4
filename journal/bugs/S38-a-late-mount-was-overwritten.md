# S38. A node overwrote the segments of a log that was mounted while it ran

**How it showed.** A node started without its `log` volume, which was mounted later. The node's next segments took the place of the real ones with the same numbers, and it removed or reused others.
So the volume lost acknowledged writes, though its disk never failed.

**Who found it.** A testing model of [S15](S15-unmounted-logs-revived-a-group.md)'s fix suspected it from the code, and a test then showed it.

**Cause.** The log named its files by path, and the path had come to mean another folder.

**Fix.** The store opens the log's folder once, and names its files relative to that. A later mount takes effect at the next start, as if it had been made while the node was stopped.
A check before each change would have left a gap between the two. [S36](S36-a-log-that-was-mounted-late.md)'s check still goes by path.

**Cost.** One more open file.

**Test.** TestALogThatIsMountedOverARunningStoreIsLeftAlone fails without the fix. On real nodes with a bind mount, ten of the volume's segments were changed or gone before the fix, and none after it.

**Not checked.** A late mount of `snapshots`, or of the whole data folder. The second is [S50](S50-a-late-mount-of-the-whole-folder.md).

**Tested** by a model that did not write the fix: on real nodes, a log was mounted over a running node, which then took 300 MB of writes. The volume's files were unchanged, and the node rejoined from them. Late mounts of `snapshots`, at one node and at all five, lost nothing under load. After a late mount of a whole folder, that node stopped at its next start as replaced. Each ran once.
