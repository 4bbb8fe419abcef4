# K17. After a loss by old copies, the node with the true history panicked at each start

**Who found it.** The model that [extended the audit](../147-the-audit-of-the-new-features.md). A model that tested the consensus core showed it again.

**How it showed.** The others deleted a key that this node had deleted already. Its process ended at that entry, and at every later start.

**Cause and fix.** It had [rejoined with another history](consensus-1-two-histories-unnoticed.md), and now stops its replica instead. An entry that does not fit [no longer ends a process](consensus-2-one-entry-ended-four-processes.md). Those entries have the tests.
