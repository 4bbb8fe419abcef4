# 345. A folder's sync that finds no room

**Problem.** If the sync of a folder found no room, the node stored nothing until it was restarted ([K46](bugs/K46-a-full-disk-needs-a-restart.md)).
A failed sync may drop the changes that it was to store. The kernel still shows them, and a second sync succeeds without them.

| Option | Result |
|---|---|
| Sync again | Built earlier, and refused by two fault tests. With the new test's disk, a power cut then loses names that the log relies on. |
| Exit once there is room, and let the supervisor restart the node | The next start lists the folder from the same cache, and trusts it. It also needs a supervisor (argued). |
| Have each caller repeat its own change | There are nine such places. And one caller's failed sync drops another's change, whose own sync then succeeds (argued). |
| A hard link, renamed over the name | POSIX makes that rename do nothing (read). |
| **The file system remembers the names that a failed sync covered, and writes each anew before the next** | Chosen: `store/redo.go`. A sync that succeeds then means what callers always took it to mean. |

A name is written anew by copying its file and renaming the copy over it. One that was removed is made and removed again.
A segment of the log is open, so it cannot be copied. The log removes it, and makes another.

An ordinary snapshot and a small file give up when the sync fails, and are tried again later. The other callers wait for room, as the log does. A start, and the founding of a replica, still fail.

**Cost.** Changes to one folder's names now take turns with its syncs. After a failure, one snapshot may be copied once.

**What it does not cover.** A process that is restarted between the failed sync and the next one forgets the list, and its start trusts the names that it sees, as before.
Any other error of a sync still fails the store.

**Test.** TestNothingReliesOnAFoldersSyncThatFoundNoRoom fails each sync in turn, three times running, on a disk that drops the changes. It then cuts the power. No real file system was made to fail a folder's sync.
