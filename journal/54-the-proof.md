# Proving the rules, and holding the code to the proof

## The problem

Reviews found four holes in rejoining ([journals 02](02-rejoining.md) and [56](56-vouching-incarnations-and-tombstones.md)), and 100,000 seeds
had found none of them. Each took a paused node and disks lost in turn. Each fix came with an argument, and the next
review found a case that it had missed. A review then showed that an inductive invariant exists for fixed members. We wanted one
for the whole protocol, that a maintainer can read and change, and that runs in CI.

## The options

Only the last was built. The others were argued.

| Option | For | Against |
|---|---|---|
| A model checker, such as TLC | No invariant to invent | It bounds terms and restarts. The holes take two lost disks in turn and dozens of steps, with five voters. |
| A proof assistant | Any number of voters | Few maintainers could change the proof when a rule changes. |
| z3 with quantifiers | Any number of voters | A query may run for ever, and a wrong invariant tends to give a timeout instead of a counterexample. |
| **z3 without quantifiers** | Every query is decidable | The number of replicas is fixed, and each proof lists the instances that it uses. |

There are four models, not one. Outcomes need only "there is one committed log", and tombstones need only "a confirmed read is current".
Their proofs take under a second each. [`proof/README.md`](../proof/README.md) says what each proves, assumes and leaves out.

## The ideas that made it small

- **An index is the time at which its entry was appended.** "This barrier came after that start" is then a comparison.
- **A candidacy never dies, and never learns.** That covers every pause and every late message, with no network in the model.
- **Members change when a change is applied, and only committed changes are applied.** So the memberships form one sequence, fixed in advance.
  One lemma says that whoever can still win holds every change committed in an earlier term. Then any two quorums that matter
  are at most one change apart, and overlap.
- **A replacement is like a change of members.** The old process counts before one position in the log, and the new one after it.
  A majority of the other voters backed that position, and overlaps both.

## What modelling found

Writing the steps down showed three gaps in the code, before z3 ran. All three were closed.

1. A candidate kept a vote that it had taken before it heard that the voter was replaced. `replacement/examples.py` has a run that loses a write by this.
2. A snapshot could become durable before the incarnations that came with it.
3. A replica that had since run for leader still reaffirmed its earlier vote. We found no run that loses a write by this, but the model does not allow it.

It also confirmed that a vouched replica must stay in doubt. If vouching made it trusted, a witness could vote for a candidate
that lacks its barrier, and a write would be lost although the operator was right.

z3 found no hole in the rules as they then stood.

## What we guessed wrong

**That a log only grows newer.** The first model left truncation to Raft's own proof. But a leader that overwrites a follower's log in several
appends leaves it older for a while, and a barrier from the cold path need not be committed. So a trusted replica could lose the very entry that
made it trusted. What prevents this is the rule that a majority holds the barrier. With truncation in the model, leaving that rule out
loses a write (`barrier_held_by_one`). A proof that holds without a rule may only be missing a step, so no rule was removed.

**That the first leader to commit a change is the one that matters.** z3 showed a deposed leader that commits the same change later, from old acknowledgements.
The invariants now speak of the earliest term.

**That one big query for each step would do.** With six replicas, "a cold election keeps one leader a term" made that step take 71 s. After it was split
into lemmas about who can still win, the step took 6 s, although the model had grown.

## What was measured

On a shared machine of 32 cores, with z3 4.8.12.

| | |
|---|---|
| All 345 obligations | 15 minutes of CPU; 116 s on 8 cores |
| The slowest single query of `rejoin`, over three more random seeds | 3.5 s. A query gets 20 s, and then three longer tries with other seeds. |
| `rejoin` with 10 replicas, and `replacement` with 7 voters, once | They hold; 84 s on 12 cores |
| Rules with a run that fails without them | 31 |
| The simulator's checks, over 400 seeds, twice | 4% and 6% more CPU |
| Seeds 10,000 to 64,999 | One failed `vote_is_kept`: see below. Twelve failed the checks on when a node says `unknown`, which the proof does not cover. |

That one failure, at seed 43,274, was in the check. It held a replaced process to a vote that its replacement had given, because they share a replica ID.
The proof states the invariant for each process, and the check now does too (TestOnlyTheProcessThatVotedMustKeepTheVote).

The invariants catch planted bugs early, because they need no second fault to turn a broken rule into a lost write.
One run each, until five seeds or more had failed:

| Planted bug | Seeds that failed | By |
|---|--:|---|
| A voter reaffirms after hearing a leader | 11 of 11 | `grant_speaks_for_the_log` |
| A cold start needs no witnesses | 8 of 17 | `safe_barrier_has_a_majority`, `admitted_log_is_newer_than_start` |
| A bare majority after a cold start | 8 of 30 | The same two, and `leader_has_electors` |
| A vouch ends the doubt | 9 of 51 | `admitted_log_is_newer_than_start` |
| No recount | 5 of 101 | `leader_completeness`, `one_leader_a_term` |
| A witness is trusted without its barrier | 5 of 324 | `trusted_holds_what_it_witnessed` |
| Backers of any barrier count | 5 of 611 | `admitted_log_is_newer_than_start`, `safe_barrier_precedes_later_leaders` |

The seeds reach some of this rarely. In 5,000 of them `vote_is_kept` met 33 cases, and no log was ever seen older than its last acknowledgement,
which is the case that `truncate` was added for.

## What is only argued

That the models are the code, beyond what the simulator checks; the links between the four models; and all that the README lists as left out.
The largest parts of that are two disks lost at once, and a replacement during a move.
