# audit-4. Disks hung as a move ended, the power failed, and the group stayed down

**Who found it.** A model that checked recorded histories under disk and clock faults.

**How it showed.** Every disk was intact and every machine up, but the group needed `recover --yes`.

**Cause.** A removed replica was destroyed once its group had had a live leader for five timeouts. But a leader is live while all disks hang. No member had stored that the removal was committed, so after the cut all were back in the swap, whose shared vote needed the destroyed replica.

**Fix.** It also stays until a member has applied an entry that was stamped after the removal had committed. A replica stores each entry with the commit index that came with it. So a majority then has the news on disk, and any quorum hears it in a standing.
A status already has both times. Keeping the removal's position in the tombstone would have needed a new format.

**Cost.** In an idle group, which stamps one entry a second, a removed replica can hold its memory a little longer.

**Test.** TestARemovedReplicaStaysUntilItsRemovalIsStored fails without the fix. The proofs let a removed replica stay for any time.
