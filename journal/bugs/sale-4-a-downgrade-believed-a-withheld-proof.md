# sale-4. After a downgrade, a withheld proof was believed

**Found by** a model that read the fix of [sale-3](sale-3-a-second-restart-without-a-proof.md), which caused it. It was not shown on real processes.

**How it could show.** A machine is resumed from a snapshot of its memory. Its next start withholds its proofs, because its clock is behind. The clock is set, and the node goes back to d0d74786 before it has rejoined. Its old disk then counts towards a bare majority.

**Cause.** The sync mark said that a proof was withheld in a word that d0d74786 does not read.

**Fix.** Such a record has the complement of its replica's ID. d0d74786 takes it for another replica's, and so starts without a proof. It is still one record, written by one call.
The mark's other new records are fences for one replica. Those exist only at level 10, at which d0d74786 does not start.

**Cost.** A downgrade ends a withheld proof, as d0d74786 would have done at once.

**Test.** TestThePreviousReleaseFindsNoProofThatIsWithheld fails without the fix. It reads the record as d0d74786 does.
