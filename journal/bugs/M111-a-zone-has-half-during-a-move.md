# M111. During a move, one zone can hold half of a group's voters

**How it showed.** Three zones, and one node is drained to another of its zone. Between the promotion and the removal, that zone has 2 of 4 voters, or 3 of 6. It failed just then, and 3 to 9 of 64 groups stopped.
The zone cannot commit by itself, and nothing was lost in those runs. But if it never returns, the only way on is `recover --accept-data-loss`. That keeps what its source knows to be committed, so by argument it can lose the last acknowledged writes.

**Who found it.** A testing model, on real processes, in the control runs for [M110](M110-a-move-gave-a-zone-a-majority.md).

**Cause.** Members change one at a time. With three zones, no order of such changes avoids it: among four voters one zone has two, and among two voters each zone has half.

**What would mend it.** Joint consensus, which swaps two voters in one change. That would change elections, rejoining and their proofs, and was not built.

**What to do.** Start the zone's nodes again, with their disks. Nothing is then lost. Do not leave placement paused in the middle of a move.

**Test.** TestAGroupOutlivesAZoneAtEachStepOfAMove is expected to fail.

**Ended:** A move [swaps one voter for another under joint consensus](../86-a-move-is-a-swap.md).
