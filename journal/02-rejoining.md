# Every start may be from an old disk

## The problem

Raft is safe only if replicas remember their votes and acknowledgements. A node restored
from a backup, a reverted virtual machine or a disk that lied about a sync has forgotten
some, and cannot know it. Early experiments with the library showed the cost: a follower
with a shorter log than its leader remembers panics the process, and a restart that merely
polls its peers for the best log loses a write and elects two leaders.

## The options (argued, then checked by the simulator)

1. **Stay silent until a barrier commits.** The restarted replica asks the leader for an
   entry with a nonce, says nothing until it has committed, and then follows. A separate cold
   path holds an election with a larger quorum and trusts the voters once they hold the first
   entry of that term. If entries were lost, the leader forces a new term. This was the plan.
2. **Speak, marked as in doubt, and let the receiver discount it.** This is what we built.

Working through the first showed a hole in its cold path. Candidate D holds R's vote for term
T+1 and is paused. R restarts from an old disk at T-1. After the grace period C wins term T
with four votes, R's among them. R is trusted as soon as it holds C's first entry, and C, R and
Y commit a write. The fourth voter, X, has seen no entry of T, receives D's delayed request and
grants it. D leads T+1 without the write. So it is not enough for the larger quorum to *vote*.
It must *hold the barrier*.

With that, warm and cold became one rule. A replica is trusted when it holds an entry that was
appended after it started, and that entry is held by a trusted majority or by the larger
quorum. Until then the leader passes its acknowledgements to Raft capped at the commit index,
where they can commit nothing. It catches up while it waits, and the barrier needs no nonce in
the log, because the leader remembers the index.

## Witnesses

The audit (`results/audit.md` at 69a0d942) saw verdicts come up to 962 ms after an election that followed a cold start. We traced the leaders
in its recorder's runs. The larger quorum includes the replica with the old or empty disk, so nothing committed until that one had taken a
snapshot, along with those of all its other groups, or until the grace period had run out. With four nodes up there was no such end: the
group stood still for the whole transfer. A second, smaller cost was that a follower's barrier was placed when it first replied, which was
behind all the writes that had been waiting for a leader.

The options (argued; only the last was built):

1. **Catch up before the election.** That keeps the promise by choosing the leader later. The outage stays, and snapshots need a second sender.
2. **Have the laggard refuse candidates that lack the barrier.** If the leader then dies with the only copy, it refuses everyone.
3. **Let its doubt do the work.** In the hole above, X is harmful only because its vote counts in full.

So a majority must hold the barrier, and the rest of the larger quorum may *witness* it instead. A witness is in doubt, has answered the leader
after the barrier was chosen, and stays in doubt until it holds the barrier itself. The voters of an election share its first stamped entry as their barrier.

We argued that nothing is given up, and [missed a case](#the-recount). Take a candidate that lacks the barrier, in a later term. A holder or a witness that voted for it *before* answering has
forgotten that term. A holder refuses it *afterwards*, and a witness's vote is then doubted.

- To win with a trusted majority, it can thus use no vote of the larger quorum but forgotten ones, exactly as when all held the barrier.
- To win with a larger quorum of its own it needs two of the holders, so both must have forgotten. One lost disk is still safe.
- Two are promised only if all five answer. Then the candidate has itself answered in the leader's term since the restart, so it has no older votes.

The witness keeps its word itself, because an admission may be on its way from an earlier barrier or leader. For the same reason a vote carries the
doubt of the moment at which it was granted. A trusted replica is never a witness. The stories in `internal/lab/sim/witness_test.go` play the hole
both ways. Naming the barrier made version 3 of the peer protocol.

Six nodes under the audit's load, one run each, on a shared machine. Times are in ms from the election.

| All nodes killed, and then | First commit: median group, slowest | After | Slowest verdict | After |
|---|--:|--:|--:|--:|
| all disks as they were | 29, 88 | 16, 61 | 93 | 75 |
| one old disk (the worst of three) | 97, 170 | 54, 148 | 198 | 235 |
| one empty disk (the worse of two) | 273, 415 | 60, 121 | **432** | 172 |
| either, under overload (the worst of nine, and of six after) | 1,335, 1,514 | 131, 266 | **1,583** | **561** |

The figures after include [the recount](#the-recount). Under overload, with half a core for each node, 142 writes in two runs were still late; before, it was 4,758 in one run. Most were held by
the node that was being mended, and turns of a node's loop took up to 220 ms. Elections without a cold start took up to 498 ms to their verdicts in the same runs.

We first made Raft's empty entry the barrier, to save a round. The simulator failed at once: that entry carries no floor, so a new group called an ID that
was an hour old `not-applied`. Then we named a barrier only once it was in the log. That took a heartbeat, and by then the laggard was busy
catching up. Now the first probe names it, and each later start gets a barrier that nobody has heard of.

Verdicts can still be late if a *majority* needs a snapshot, if the larger quorum needs a trusted replica that is far behind, or if a voter
dies just after voting, so that the grace period begins again. [P2](bugs/P2-a-voter-lost-in-a-cold-election.md) later mended most of the last case.

## The recount

The argument above counts disks that are lost at one time. But a paused candidate keeps its votes for any time. In the first hole, let X be a
witness, so that R rejoins and a write commits on C, R and Y. Now Y loses its disk, which is again the only one. D's delayed requests reach X and Y.
With R's old vote D has four, and leads without the write. When four had to hold the barrier, X would have refused.

A review found this by reading. A randomized model of the rules, not kept here, then found it too, and the simulator played it on the real code.
Each row is about 180,000 runs with five voters, from a paused candidate whose voter has forgotten:

| Rule | Disks lost, in turn | Runs that lost a write |
|---|--:|--:|
| Only a majority holds the barrier, and nobody witnesses it (the first hole) | 1 | 116 |
| A trusted replica may witness | 1 | 85 |
| Four hold it | 1, 2, 5 | 0, 0, 0 |
| Witnesses | 1, 2, 5 | 0, **7**, **12** |
| Witnesses and a recount | 2, 5 | 0, 0 |

The options (argued; only the last was built):

1. **Go back to four holders.** Verdicts are late again, and the hole only gets deeper: Y can vote, forget and rejoin, and then X lose its disk.
2. **Let votes expire.** A paused machine's clock may stand still.
3. **Ask again.** Short of a trusted majority, a candidate that has enough votes asks each voter whether it still remembers its own. It wins by those that
   say so. All of them remembered when the last vote came, so only the disks that were lost at that instant matter.

That costs a cold election one round trip and no write, and made version 4 of the peer protocol. A trusted majority needs no recount: a voter that
forgets cannot rejoin until every such majority has a member that refuses, or is in doubt.

A second review found that remembering is not enough. A voter may vote *after* losing its disk, be mended by the leader whom it had elected in that
same term, and still remember. Two did so in turn, and the term had two leaders. So a voter reaffirms only if it has heard no leader of that term, or a later one, since
it voted: its log is then as it was, and every loss that a vote rests on is still unmended at that one instant. No candidate that should win needs such a vote (argued).

A third review found the mirror image, in a paused *leader*. L has been deposed by B, C and D, and only A still follows it. B forgets that, and holds a barrier
with L and A. L is paused, and its successor mends B. Now C forgets too, and witnesses the barrier. L has four backers, admits B, and commits
over its successor's write. So the larger quorum must back the leader's *latest* barrier. Each start that the leader hears of moves that one, so all its backers
had started when it was chosen, and answered in the leader's term afterwards. Again only the disks lost at one instant matter. It costs a round
only if a replica starts late (argued), and does not begin the grace period again.

The model had missed both holes: it delivered nothing from a paused node, and seldom let the same stale candidate or leader meet one lost disk after another. We gave it
a schedule that does, and snapshots and tails. Five voters lose up to nine disks in turn:

| Rule | Runs | Runs with two leaders or a lost write |
|---|--:|--:|
| A voter reaffirms after hearing a leader | 1,132,895 | **19** |
| Backers of any barrier count | 289,817 | **46** |
| Neither | 1,117,476 | 0 |
| Neither, with changes of members | 1,002,083 | 0 |

That is a search, not a proof, and the model has no clocks. [The proof](54-the-proof.md) came later.

## Details that matter

- **Lost entries get a snapshot, not a new term.** Raft will not probe below what a follower once
  acknowledged. A new term resets that, but a wiped node would cause 64 elections. A snapshot goes
  past the gap instead, and a wiped node needs one anyway. Since [64](64-catching-up-in-the-background.md), the follower
  fetches the entries themselves if a member still has them.
- **A vote is never repeated.** Raft grants a second request from the same candidate in the same
  term. A candidate on an old disk could lead one term twice. Replies also echo the candidate's
  nonce, so that a late one cannot count for its next start.
- **Known loss is not doubt.** A replica that starts from an empty or damaged disk is *blank*, durably,
  until it has rejoined. If the blank ones could have been a majority, the group waits for
  `verdict recover`. Otherwise five wiped nodes would quietly found an empty group and call
  committed writes `not-applied`.
- **The grace period starts when a majority plus one is present**, not when the node starts, and a
  refused vote cancels it: whoever refused may be the one that remembers.
- **Recovery keeps only what is known to be committed.** The rest of a survivor's log may hold writes
  that were told `not-applied`. Losing a write is what `recover` warns of; reviving one is a lie.

## When only the map knows of a change

The simulator stopped a group for good. It had removed one of four voters. The other three restarted with
the removal in their logs, but with a commit index from before it, so they were three of four in doubt:
too few. A removed replica lingers for just this case, but its node lost its disk, and the map, which did
know of the removal, gave it no reason to start a blank one. The ways out (argued; only the last was built):

1. **Let a vote request create the blank replica.** That does nothing for a machine that was switched off
   once it was drained, and it lets the ghosts of an old membership raise one another.
2. **Count the cold quorum by the map's members.** That needs a new proof for every pair of memberships.
3. **Take the map as news of a commit.** A membership now carries the term of its entry as well as the index.
   A replica without a leader that holds an entry with both commits up to it, as it would on a peer's word.

No quorum changes. A term gets into a membership only when its entry is applied, so the pair names a committed
entry, however old the map or the disk that it comes from. Two logs that share an entry share all before it, so
the replica commits only what is committed. The index alone would not do: a deposed leader may hold other writes
there, which were told `not-applied` (TestAnotherEntryAtTheEpochIsNotTakenForTheChange fails without the term).
The term made version 2 of snapshots and of the peer protocol.

If no running node knows of the removal, the map still names the fourth replica, and the group waits for its node,
with or without a disk, as after any power cut.

## An acknowledgement of another entry

[The review of the proof](54b-five-reviews-of-the-proof.md) found a fifth hole, as a step that the code could take and the model could not.
Raft answers an append from below its commit index by acknowledging that index, and compares no entry. In Raft alone that is true,
because only a leader tells a replica of a commit, and so raises its term. Here the map, a standing or a snapshot can do so too.
A replica could thus tell a deposed leader that it held entries which that leader had yet to write, and so back every barrier to come.
With two disks lost in turn, the simulator made that leader commit over committed entries. The options (argued; only the last was built):

1. **Ignore an acknowledgement beyond the end of the log.** One that is late enough would still count.
2. **Raise the term with the commit index.** The map has the term of the entry, and not that of the leader which committed it.
3. **Name the entry.** An acknowledgement carries the term of the entry at its index, in a field that Raft leaves empty.
   A leader drops one that is for an index of its own term and names another. That is the guard that the model always had.

## The price

A restarted replica counts as down until it has rejoined. With two of five nodes down, restarting a
third stops the group until a fourth is back. No protocol has both that and safety from an old disk.
