# M17. A start without the snapshots voided the intact log

**How it showed.** This is a sibling of [M2](M2-empty-folders-ended-intact-disks.md). Two nodes of three started once while the folder `snapshots` was empty, as if its own volume were not mounted yet.
With the snapshots back, both still counted as empty. All that was left was `--accept-data-loss`, though no disk had lost a byte.

**Cause.** A log whose snapshot was missing counted as lost, and the start rewrote it without its entries.

**Fix.** If an intact log needs a snapshot and there is no such file, the log is set aside, as it is for [a snapshot that cannot be read](S6-a-failed-read-deleted-a-file.md).
The replica is blank meanwhile. A later start that finds the snapshot takes the log back, by the same rules.

**Cost.** If the snapshot is really gone, the old log takes room until the replica has rejoined, and `status` first advises a restart. No format changes.

**Tests.** TestASnapshotThatWasNotThereComesBackWithItsLog. The case on real processes was run by hand, also with only the log missing and with both, which did no harm.

**Checked** by a model that did not write the fix: the test fails without it. In 24 random histories of six starts each, with snapshots missing and crashes during the starts, everything came back.
If the log cannot be read at the same start, it did not: see [M19](M19-an-unreadable-log-without-snapshots.md).
