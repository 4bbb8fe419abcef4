# 139. A restore to another number of groups

The number of groups was fixed for a cluster's life, and many groups are no substitute for choosing it again ([journal 138](138-idle-groups-sleep.md)).

**The command regroups, not the nodes.** Groups own ranges of slots in order, so it reads each old group once, and sends a new one as soon as that is whole.
That works on a stream, gives every replica the same bytes, and needs no new format or call. On the nodes, each would be sent every old group that it overlaps. That was not built.

| What | Choice | Why not otherwise |
|---|---|---|
| Deadlines | Moved from the old group's stopwatch to the new one's | Two groups' stopwatches have nothing in common |
| Keys' versions | Kept | New ones would fail each test of a version that a buyer holds |
| Pools' IDs | New, and the holds are renamed | An ID is a version, so merged pools could share their holds |
| Outcomes | Dropped, behind the fence | A row names no key. One ID may be cancelled in one group and committed in another, so a copy could lie |
| Term, index, version, time, floor | Above the clock and the groups that gave slots | With the highest of all groups, one group's fast clock would drive them all ahead |

The first guess was that keeping versions is free. But a group's versions were unique, and two things relied on that.
Deltas and differences name a record by its 32-bit hash and version, so a key that would share both gets a new version.
The feed ordered keys that expire together by version, so replicas could have differed; the key now breaks a tie.

Tests on real processes go from 4 groups to 1, 3 and 11, from a stream to 9, and from the backup of every released format to 1 or 5.
The speed on a large backup was not measured. No test was removed or loosened; the test of the released formats has one more case.
