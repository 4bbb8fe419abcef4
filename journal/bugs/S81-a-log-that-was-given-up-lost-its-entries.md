# S81. A log that was given up lost what it had set aside

**How it showed.** Three nodes had set their logs aside for lack of their snapshots. The next start had the snapshots, and took the logs for given up.
`recover --accept-data-loss` then began from the snapshots alone, and all 200 keys were gone. A replica in such a log is meant to keep its data.

**Who found it.** A testing model, on real processes.

**Cause.** A replica that gets back what was [set aside](S6-a-failed-read-deleted-a-file.md) is no longer blank. To prevent that, a start that found its log given up forgot what was set aside. That held every entry after the snapshot.
The same happened if that start itself could not read a file.

**Fix.** The replica keeps what is set aside, and is marked stale, as on any other old copy. It gets its entries back, and stays blank.

**Cost.** The old segments take room until the replica has rejoined. No format changes.

**Test.** TestALogThatWasGivenUpKeepsWhatItHasSetAside fails without the fix, and crashes at every point.
With this fix alone, without [S80](S80-a-refused-start-gave-up-the-current-log.md)'s, the first case kept all 200 keys through the recovery. It ran once.

**Tested** by a model that did not write the fix: three real nodes were given old logs, and started without their snapshots, at the start that found that out or at a later one, or with those logs unreadable. With the files back, reads were refused through two more starts, and `recover --accept-data-loss` kept all 200 keys. Each case ran once.
