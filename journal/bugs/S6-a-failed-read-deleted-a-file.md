# S6. One failed read during a start deleted an intact snapshot or log

**How it showed.** An `open` or `read` gave `EIO` once. The node removed that snapshot, or rewrote its log without that segment and all that followed.
When that was done to three nodes of three, as shared storage might after a power cut, the group's data was gone, though no disk had lost a byte.

**Cause.** A file that could not be read counted as damaged at once, and a start removes what is damaged.

**Fix.** A read is tried four times, over a fifth of a second. If it still fails, the replica starts blank as before, but nothing is deleted.

- The snapshot stays in its place, until a peer's snapshot replaces it or the replica is removed.
- The whole log is *set aside*, since the entries after an unreadable snapshot are needed too. Its segments stay as they are, and a new log begins after them.
  The replica's head in the new log names the last of them. They are reused once no head does, which is when those replicas have rejoined.
  If a crash cuts the new log short, the next start takes the old one.
- Each later start reads them again. The replica may have voted and acknowledged while it was blank. So it takes the old log back only if that is no less up to date than its
  present one, by Raft's rule, and it keeps the later term and vote. If it has voted differently in one term, it moves to the next. It is then no longer blank, and in doubt as after any start.
- If the new log, or a snapshot, is really damaged meanwhile, the replica may have forgotten a promise. It takes nothing back, and stays blank. If they are only unreadable, they are set aside in turn.
  [A mark](S12-an-old-log-passed-for-a-lost-one.md) keeps the old log from passing for the new one, should that be lost altogether.

`status` names the nodes that have set files aside, and advises a restart first. Linux can report a bad sector as `ENODATA`, which stopped the start; it now counts like `EIO`.

That a replica which gets its log back keeps all its promises is argued, not proved. To the proof it is a lost disk that becomes an old copy, which is safe for one disk at a time.

**Cost.** A new field in the log's records, in version 5. A start that meets an unreadable file writes the live part of the log again, and the old log takes room until the replicas have rejoined.
The files are tried again only at a start. Speed was not measured.

**Tests.** TestOneFailedReadDestroysNothing, TestWhatCouldNotBeReadComesBackAtALaterStart, TestAReplicaThatComesBackKeepsWhatItPromisedMeanwhile,
TestWhatWasSetAsideIsGivenUpOnceTheReplicaHasRejoined, TestACrashWhileSettingAsideOrBringingBackLosesNothing, TestABadSectorMayBeReportedAsNoData and
TestAdviceBeginsWithTheRestartOfANodeThatHasSetFilesAside. In TestDamageKeepsWhatIsIntact the unreadable snapshot now stays unreadable at the second start; it had expected an intact file to be gone.

**Checked** by a model that did not write the fix: starts that each missed other files, with votes, removals, rejoining and crashes between them, against a model. That found [S9](S9-a-new-salt-hid-the-log.md) and [S10](S10-a-second-replay-lost-entries.md).
Real nodes with failing reads and a lossy recovery showed [S11](S11-set-aside-replicas-revived-a-group.md). Random damage on top showed [S12](S12-an-old-log-passed-for-a-lost-one.md).
Forgotten tombstones and incarnations were only read against the proof's assumptions, and a full disk was not tried. The tests fail with planted breaks, the changed TestDamageKeepsWhatIsIntact too.

A second check tried a full disk, which loses nothing (TestAFullDiskLosesNothingThatIsSetAside), though a start that must set the log aside then fails.
Real clusters were killed under load 36 times, started with files missing or unreadable at random, and started again whole. No write was lost. Reading found [S13](S13-a-returning-log-escaped-the-stale-mark.md).
