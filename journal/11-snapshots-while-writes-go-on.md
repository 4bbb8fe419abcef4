# Snapshots while writes go on

A snapshot must show one instant, must not stop the group, and must do without goroutines, since the simulator runs it.
The machine was busy with other work during these measurements.

## The choice

A cursor walks the records in the order in which they lie, a chunk for each call. Every write raises its key's version,
so the version counter at the start tells old records from new ones, with no marks to keep. An old record ahead of the
cursor is set aside if it is about to change, go, or move behind the cursor. Records move only downwards, so none is
met twice. Outcomes are only ever appended: the snapshot notes each bucket's length and keeps the bucket from being freed.

Two rivals were argued, not measured. Copy-on-write pages would copy 64 KiB for each write at first, and under
random writes soon the whole state. A walk in hash order would not mind records moving, but costs a cache miss for each
key and a sort for each segment.

A million keys and 12 million outcomes (806 MB) were copied out in 173 ms. The longest call took 0.33 ms.

## Loading

The guess was that keys would dominate a restart. A million of them load in 0.4 s; it is the outcomes that take the time,
and part of that went on growing each bucket's index by a quarter, over and over. A bucket now states its length first.

| Loading that group on one core | Three runs |
|---|---|
| Indexes grown as rows arrive | 3.8, 4.8, 4.1 s |
| Indexes sized once | 2.7, 3.7, 3.0 s |
| And huge pages faulted in ahead ([12](12-huge-pages-and-prefetching.md)) | 2.4, 2.7, 2.2 s |

## Can the tests fail?

`TestAgainstModel` interleaves writes with chunks as small as one item. Twelve bugs were planted in turn, and the package's tests
caught each: no copy before a change; none before a move; each of the cursor's two comparisons off by one; a bucket freed
under a snapshot; a bucket forgotten too early; the fence left out; a key alive at its deadline; a run one index too long;
a timer not redirected after a move; a timer that never rises; and a hash seed that differs between replicas.
