# consensus-1. After two old disks returned, nodes disagreed on a key for good

**Who found it.** A model that tested the consensus core.

**How it showed.** Two folders went back to before an election, and a sale was lost, as the fault model allows. The third holder then rejoined. It said `sold`, four nodes said `free`, and `status` passed.

**Cause.** The old copies had forgotten their votes, so one term was led twice. Raft takes two entries of one term and index to be equal.

**Fix.** From level 10, a *fingerprint* goes with an entry's name wherever logs are matched: in appends, acknowledgements, fetches and tails. It is 28 bits of a hash of the entry's stamp, which has the time.
Raft's induction then holds for the longer name, so no running hash is needed, and nothing on disk changes.

- A follower refuses to append to a namesake of its leader's entry.
- Raft acknowledges a commit index without comparing. So the leader, or the source of a fetch, compares that with its own log, and a replica that differs is [told to stop](fences-4-a-restart-forgets-a-stop.md). That also names a replica whose committed entries the leader lacks, which used to stay unready with no reason given.
- [A stopped replica](consensus-2-one-entry-ended-four-processes.md) neither votes nor answers, and keeps its files.

**Cost.** Three more bytes, and a hash of 64 bytes at each end, for each append and acknowledgement. That was not timed.

**That was not enough.** If the group had trimmed its log beyond the returning replica's, there was nothing to compare. That replica caught up by a snapshot, and its own history was lost unnoticed.

**Second fix.** From level 10, the replicated state has a *lineage*: for each term, its first and last index, and a hash of its first stamp. Each is a *reign*.
A fetch, a standing, a vote and a follower's request for a read index carry the sender's latest. It differs if the receiver lacks that reign, has another in its term, or has one that ended sooner.
A running hash would not do, since the group would have to keep it for every index at which a replica may have stopped. Nor would a difference that fails to fit: one can fit although a key was written in only one history.

A leader also knows how far its own reign can have come. At first it went by its commit index, and seed 3010707 showed that wrong: a later leader can commit more of a deposed one's term.
That stopped nobody, since a deposed leader commits nothing. It now goes by the end of its log, as TestADeposedLeaderDoesNotTakeALaterCommitForAnotherHistory checks.

A model that tested the fix found a worse false alarm. Snapshots of ace6f637 are of level 10, but have no lineage. So after an upgrade from that build, each replica began its own at another entry, and sound replicas shunned each other.
The first reign of [such a lineage](lineage-4-the-first-reign-had-no-fingerprint.md) is now compared only by its term and its end, and earlier terms contradict nothing. TestLineagesThatBeganAtDifferentEntriesAgree fails without that.

That costs 33 bytes a term in each snapshot and delta, and about 15 bytes in each of those messages.

**What cannot be noticed.** All of it takes a fault outside the model.

- The lineage is bounded, at 1,024 terms. A replica that has missed more is taken for one that is behind. Stopping it instead would stop sound replicas, within the model.
  A model that challenged this called the bound a choice: a group could keep its lineage back to its furthest member, or set that replica's files aside (argued, not built).
- By reading: a paused leader whose very term has been led again can confirm a read until its first append is refused.

**Tests.** TestAReplicaWithAnotherHistoryStopsAndItsProcessGoesOn fails without the first fix, with a shorter log and with a longer one.
TestAReplicaWithAnotherHistoryKeepsItThoughItIsFarBehind has lost its mark. TestALineageContradictsOnlyOtherHistories has the rule. Any seed of the simulator fails if two replicas seem to differ.
