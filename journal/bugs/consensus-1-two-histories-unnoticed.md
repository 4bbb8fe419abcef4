# consensus-1. After two old disks returned, nodes disagreed on a key for good

Mended while the group still has the entries to compare. **Open** beyond that.

**Who found it.** A model that tested the consensus core.

**How it showed.** Two folders went back to before an election, and a sale was lost, as the fault model allows. The third holder then rejoined. It said `sold`, four nodes said `free`, and `status` passed.

**Cause.** The old copies had forgotten their votes, so one term was led twice. Raft takes two entries of one term and index to be equal.

**Fix.** From level 10, a *fingerprint* goes with an entry's name wherever logs are matched: in appends, acknowledgements, fetches and tails. It is 28 bits of a hash of the entry's stamp, which has the time.
Raft's induction then holds for the longer name, so no running hash is needed, and nothing on disk changes.

- A follower stops before it appends to a namesake of its leader's entry.
- Raft acknowledges a commit index without comparing. So the leader, or the source of a fetch, compares that with its own log, and tells a replica that differs to stop. That also names a replica whose committed entries the leader lacks, which used to stay unready with no reason given.
- [A stopped replica](consensus-2-one-entry-ended-four-processes.md) neither votes nor answers, and keeps its files.

**Cost.** Three more bytes, and a hash of 64 bytes at each end, for each append and acknowledgement. That was not timed.

**What is open.** All of it takes a fault outside the model.

- If the group has trimmed its log beyond the returning replica's, there is nothing to compare. That replica catches up by a snapshot or a difference, and its own history is lost unnoticed.
  A running hash would not help either. It takes a list of the terms, with their first indexes and fingerprints, in the replicated state. That was not built.
- [A restart forgets the stop](fences-4-a-restart-forgets-a-stop.md), and the odd replica can win an election.
- By reading: a replica that was only cut off is still trusted, and can answer a read in the two round trips before it is told to stop.

**Test.** TestAReplicaWithAnotherHistoryStopsAndItsProcessGoesOn fails without the fix, with a shorter log and with a longer one.

**Expected to fail:** TestAReplicaWithAnotherHistoryKeepsItThoughItIsFarBehind
