# C111. While commits stalled, reads showed an expired hold for up to an election timeout

**How it showed.** The election timeout was 6 s. One hold ran out, then all disks stalled with a write under way, and a second hold fell due.
A `GET` that was sent 4.5 s after its deadline still showed it, where 2 s are allowed. No hold ended early.

**Who found it.** A testing model, on real processes. [A review](../54b-five-reviews-of-the-proof.md) had suspected it.

**Cause.** If a key is a second overdue, the leader proposes an entry that moves time, and reads wait for it. But it proposed at most one such entry in an election timeout, even if the last had long been applied.

**Fix.** It proposes one each second, if the timeout is longer than that. Nothing changes with a timeout of a second or less.

**Cost.** With a longer timeout, a stalled log grows by one empty entry a second while a key is overdue, and its reads begin to wait sooner. No format changes.

**Test.** TestAStalledLogShowsNoHoldForAWholeLongTimeout fails without the fix.
The first case was run again three times: the last read that showed the hold was sent 0.95 to 0.98 s after its deadline, against 4.5 s in a run without the fix.
2,000 fresh seeds passed, but their timeout is short. Long links were not tried.

**Tested** by a model that did not write the fix: with timeouts of 6 and 20 s, the first case showed the hold for less than a second after its deadline. On links with round trips of 0.6 and 1.5 s, no hold ended early, and reads and writes typically took one round trip, as before the fix. A checked load with a timeout of 3 s, slow links and 22 faults found nothing.
