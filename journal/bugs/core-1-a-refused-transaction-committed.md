# core-1. A transaction that was told `no-room` then committed

This also covers **core-2** (an ID that was "void for good" committed when it was resent) and **data-7**, which is core-1 found a second time.

**Found by** a model that tested the consensus core, and one that tested the data commands.

**How it showed.** A group was out of room for outcomes. A transaction was sent twice under one ID, once with a `WATCH` and once without. The copy without it got `not-applied no-room`. The other then sold the seat.

**Cause.** A refusal left no row. It raised a threshold for all IDs of its second, which let a write pass by its priority. That is sound only if every copy under an ID has the same priority, and a client can send anything under its ID.

**Fix.** From level 10, only the ID decides (`core/kv/refusals.go`). A refusal gets a row, in a bucket of its own that counts as brief outcomes. When those are short of room, the oldest bucket of refusals is dropped and its second is *closed*: a filter replaces its rows. At first, closing voided every unused ID of the second; see [room-2](room-2-a-slow-clock-could-release-nothing.md).
`Lookup` answers both cases, so any replica's answer is true, however old its state. A second that is younger than 3 s is closed only if brief outcomes are at their hard limit.
Brief IDs keep the thresholds. One node makes all their copies, so those are the same.
A threshold from before `finalize` closes its second, so a write that was refused under the old rule cannot pass under the new one.

That needs the level never to fall, though a new leader's node may have an old map. The state now keeps the highest level from 10 up, and a snapshot carries it as its format. Older states keep format 8, which d0d74786 reads.

| Option | Why not |
|---|---|
| Leave the watches out of the priority | Another command under the ID would still pass. |
| The origin cancels a refused transaction | It mends transactions alone, and spends the reserve of confirms on refusals. |
| Priority as a bit of the ID | Today's clients do not set it, so their releases would stop. |
| Close a second at its first refusal | In a flood every second is closed, and no release passes. |
| Only a Bloom filter of refused IDs | A tenth of the memory, but it refuses releases at random, and still needs a rule for when it is full. |

These were argued, and not built. Some limit must remain: clients choose the IDs, so bounded memory cannot tell an unbounded set of refused ones from all others.

**Cost.** 40 bytes for each refusal, within the budget that brief outcomes had already. If a flood outgrows their share, a release whose ID is dated over 3 s ago can get a needless `no-room`. A cluster keeps the bug until `upgrade finalize`.

**Tests.** TestNothingCommitsUnderARefusedID sends any write under each ID, across an upgrade, snapshots and deltas. TestNoCommandCommitsUnderAnIDThatFoundNoRoom, TestRefusalsGiveBackTheirRoomAndLetNewReleasesPass and TestTheLevelNeverFalls. All fail without the fix.
At level 10, the simulator's shortages now send a release under each refused ID. Without the fix, some of the first 300 seeds fail.
