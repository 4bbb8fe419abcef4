# 54b. Five reviews: do the models match the code?

Each finding has the state that its review left. [The proof's own page](../proof/REVIEW.md) says what still holds.

A reviewing model who wrote neither compared every step of the four models with the Go code that it names, and with etcd's Raft 3.7.0.
The review began at commit `e5ae835`, and followed the core's changes up to `ce4a692`.

The proofs hold, and they are not vacuous. But the code could take one step that no model had, and **that step lost committed writes**.
It is fixed. The fix and the checks that came with it were written by the reviewing model.

## Findings

| | Finding | What became of it |
|---|---|---|
| 1 | A replica could acknowledge entries that it did not hold. | **A bug.** Reproduced, fixed, and now a rule of the model. |
| 2 | No model has a follower's commit index. | Now assumption 9. The simulator tests it. |
| 3 | A machine that is reverted together with its memory is not a lost disk, and is not safe. | Now in assumption 1 and in the user documents. |
| 4 | A snapshot can make a durable log older before the later term is durable. | Not in the model. Argued to be harmless, below. |
| 5 | "Any number of changes" meant three moves for a group of five. | The README says so now. |
| 6 | Assumptions 7 and 8 were credited to Raft alone. They also rest on the appends that Verdict makes up for tails and fetches. | The README says so now. By reading, those keep both. |
| 7 | `fate` says nothing of `open`, of the error for an ID that is ahead, or of when `EXPIRED` is owed. | Listed as left out. |

### 1. An acknowledgement of another entry

In the model, a replica acknowledges only what it holds. Raft answers an append from below its commit index by acknowledging that index, and compares nothing.
A Verdict replica can learn of a later leader's commit from the map, and stay in its old term. Its answer to a deposed leader then
covered entries that this leader had yet to write, and so every barrier that it would choose.

With five voters and two disks lost in turn, the deposed leader committed over committed entries. That is within the proof's assumptions.
[`acknowledge_test.go`](../internal/lab/sim/acknowledge_test.go) plays it on the code, and `fifth_hole` in [`rejoin/examples.py`](../proof/rejoin/examples.py) on the model.
[Journal 02](02-rejoining.md#an-acknowledgement-of-another-entry) has the fix. **Random seeds do not find this bug**: with the fix taken out, 1,000 passed.

### 2. What a replica takes to be committed

`rejoin` proves that what a *leader* commits is never overwritten. `fate` begins from replicas that have applied a part of that log.
Nothing proves the step between them. A follower takes a commit index from an append, a heartbeat, a read index, a standing, the map, a tail or a fetch.
By reading, each either names a committed entry that the log holds, or is a heartbeat to a trusted replica. Finding 1 came from this gap, so look here first.

### 3. Memory that goes back in time

The step `lose_disk` always starts a new process, which is in doubt. A virtual machine that resumes from a snapshot of its memory has forgotten
its votes and acknowledgements, and is still trusted. If `lose_disk` leaves the process running, ten invariants fail. No rule detects this. It was not tried on a real machine.

### 4. A snapshot ahead of the term

The step `truncate` needs the overwriting leader's term to be durable. But a snapshot is written apart from the log. After a crash, a replica can have
a snapshot that ends in term 2, in place of a log that ended in term 3, and still be in term 3. Adding this step breaks two invariants, so the proof does not cover it.

The argument: the snapshot is committed and conflicts with those entries of term 3. So a later leader has already overwritten them, and none was
or can be committed, or a safe barrier. The replica has lost nothing that the proof relies on. This was not reproduced.

## What matches

| Code | Why the models cover it |
|---|---|
| Votes, the recount and `Count.Enough` | The guards are the same or stricter. A candidate's log and members cannot change while it is a candidate. |
| The gate, witnesses and vouching | The same. A late message from an earlier start gets a barrier that it cannot back, now that finding 1 is fixed. |
| Ignoring a suspected leader (`suspect.go`) | It only drops messages. No read rests on a lease. |
| Applying entries before they are durable here (`stored`) | Votes and acknowledgements still wait for the disk. But see finding 4. |
| Fetching from any member (`fetch.go`) | It is `install_snapshot`, after `truncate` if there is a conflict. Only committed entries travel, with the list of incarnations. |
| A disk that is proved stale (`stale.go`) | It only takes a replica out of quorums, and ends its grant. |
| Incarnations and tombstones | The guards are the same or stricter. |
| `needsCurrentFloor` | It only delays an answer. `fate` lets any replica answer, however far behind. |
| Holding the floor after an outage (`floor.go`; added after this review) | `begin_entry` lets a stamp carry any floor. |
| Refusing a waiting `FAILFAST` write (`admit.go`) | It is `refuse_unsent`. |
| A transaction's stored reply | It is left out, with all that a write does. It is found by the proved position, and kept for as long as the outcome. |

## The checker

All obligations held. A lemma uses only the invariants and the lemmas before it, and both inductions are on a term that falls.
No invariant speaks of more than one named replica, so checking the actor and one other is enough.
Each example is a whole run from the initial state, in which only the named rule differs, so it fails for the stated reason.
The examples' members are not checked against the assumptions; by reading, they meet them. The links between the models remain arguments.

Seven more weakenings each gave a counterexample to the induction, as did the steps of findings 3 and 4:

| Model | Weakening |
|---|---|
| `rejoin` | Admit a rejoiner that lacks its barrier. Trust a witness that lacks its barrier. Take a tail while in doubt. Keep the grant after a snapshot. |
| `tombstones` | The admitting leader is two changes behind. |
| `fate` | A term is closed by its own entry. Nothing is assumed of the clock at a recovery. |

## The simulator's checks

They read real replicas and real messages. Most are weaker than the invariant of the same name, because they bound a ghost variable from outside.
`vote_is_kept` is checked only when a replica becomes trusted. `read_round_is_current` is not checked, and the check of linearizability stands for it.
One check was wrong: `safe_barrier_has_a_majority` failed a correct run, because it missed a change of members in the leader's own turn. That is fixed.

Each of the 14 can fail. Journal 54 shows eight failing, and a unit test shows `vote_is_kept`. The review made the other five fail by breaking the code.
It also tried these changes, with the stories and up to 1,000 seeds:

| Change to the code | Stories | Seeds |
|---|---|---|
| An acknowledgement in doubt can commit the term's first entry | 6 fail | `leader_completeness`, at seed 4 |
| A replica in doubt confirms reads | 1 fails | `linearizable`, at seed 1 |
| A vote is repeated | 1 fails | `grant_speaks_for_the_log`, at seed 2 |
| A fetch is served from any term | 1 fails | **None** |
| A leader counts an acknowledgement of another entry | 1 fails | **None** |
| No majority need hold a barrier | None, but a unit test of the gate fails | **None** |
| Fetched entries leave the grant in place | **None** | **None** |

So the seeds show that the code keeps to the models on the paths that they reach, and they do not reach every rule.

## A second review: outside the proof

Another reviewing model, who wrote none of the code, read the core at `a054289` for what the models leave out. Three runs in the simulator elected a leader
that lacked committed writes. Each needs only one lost disk.

| | The run | What became of it |
|---|---|---|
| 1 | A node is replaced, the group shrinks from five voters to three, and later the node's replica is removed. The members then forgot its incarnation. A replica with an old map catches up from them as far as the group of three, and the replaced process wakes and elects it. | **Fixed**: [an incarnation is never forgotten](56-vouching-incarnations-and-tombstones.md#2-a-replaced-node-may-only-be-paused). The story is in [`replaced_test.go`](../internal/lab/sim/replaced_test.go). The simulator's check `incarnation` had excused this case, and no longer does. |
| 2 | A group grows from one voter to five. The first restarts from a copy of its disk from when it was alone, and reaches no other. It is a quorum by itself. | **Fixed** later: [one voter or two need an operator](56-vouching-incarnations-and-tombstones.md#4-a-group-that-grows-again). |
| 3 | A group grows from two voters to five. One of the two is cut off when it holds the third's promotion, but has not heard that this committed. Later the other loses its disk, and the pair reach nobody else. They are all the voters that they know of. | **Fixed**, at first by needing the learner's vote too, and now by the same rule as run 2. The stories are in [`regrow_test.go`](../internal/lab/sim/regrow_test.go). |

Runs 2 and 3 were outside the proof, which then took three voters or more. It now covers both, and a group that goes from two voters to one.

One suspicion was left to the third review: that a replaced process can be given a new replica.

By reading alone, nothing was found in these:

| What | Why it holds |
|---|---|
| A commit index from a standing, the map or an index reply | It names an entry, and is taken only once the log holds that entry. |
| One from a heartbeat | A replica in doubt drops it. A trusted one holds a barrier beyond all that an earlier start acknowledged. |
| One from a tail, fetched entries or a snapshot | It goes no further than the entries that came with it. |
| The index of a read, also at a replica in doubt or behind | It is an established leader's commit index, from a round that began after the read arrived. Any replica's state is a prefix of the committed log. |
| Overlapping batches of reads | Replies are taken in order, and never from an older state than the last. |
| Entries applied before they are durable here | A sole voter commits only by its own disk. A restart raises the term to the snapshot's. |
| A second replacement | Numbers only rise, and each replacement's barrier spreads the whole list. |

## A third review: replacements and time

A third reviewing model, who wrote none of the code, read the latest fixes, expiry and group time at `3f32c18`. Two runs in the simulator broke a promise. Neither was tried on real processes.

| | The run | What became of it |
|---|---|---|
| 1 | A replica restarts, and is paused with its first heartbeat unread. It is paused again as it is elected. Its estimate of time and its readings of the voters' clocks are then both old. It stamps a hold with that time, and the hold ends as soon as fresh readings come. | **Fixed** by the reviewing model: until a leader has rejoined, it goes by the voters' clocks alone. The story is in [`time_test.go`](../internal/lab/sim/time_test.go). |
| 2 | A node that holds no replica of a group is replaced, and the replacement becomes ready. No voter hears of it, and the old process is made a voter. It helps to commit a write. Then the replacement starts that replica blank, another voter returns with an old disk, and the leader is away. The rest elect a leader that lacks the write. | **Fixed**: [every group stores the number](56-vouching-incarnations-and-tombstones.md#5-a-replaced-process-is-given-a-new-replica) before the replacement counts as ready. The stories are in [`replaced_move_test.go`](../internal/lab/sim/replaced_move_test.go). |

Run 2 needed every voter to miss the replacement's announcement, which is sent at its start and about once a second, and to miss any map that lists it, for a whole move.
When one follower had that map, the same run ended with the promotion refused.

By reading alone:

| What | Finding |
|---|---|
| Incarnations kept for good (`f6c9983`) | Nothing. Numbers only rise, and a vote is discarded by its node. |
| A deposed leader's reads (`1de0f53`) | Nothing. Each read keeps its index, and any round that confirms it again began after it arrived. |
| A candidate that lacks a committed entry (`282a13b`) | Nothing. It only forbids a campaign. |
| A node's ID is issued again after a lossy recovery of the placement group | It can be, if the node that admits the newcomer has no map that lists the first holder. If that one had been replaced, the newcomer is taken as replaced and exits, which loses nothing. If it had not, and still runs, no incarnation tells the two apart. Neither case was reproduced. |
| A stuck log | The leader moves time at most once an election timeout. With a timeout above two seconds, a hold could be shown for longer than the check allows. Since reproduced and mended, as [C111](bugs/C111-a-stalled-log-showed-an-expired-hold.md). |
| A replica that has rejoined, but whose estimate of time is old | The fix for run 1 does not cover it. Its monotonic clock must have stopped, or all its heartbeats been late, and then its votes too. Not reproduced. |

### The fix for run 2, reviewed

A reviewing model who did not write the fix read it against snapshots, tails, fetches, changes of members and deposed leaders, and found no way to lose a write.
Every message between replicas carries the numbers, and a replica stores them before it acknowledges the entry. A node that was never replaced sends zero, and is answered as before.

| Finding | What became of it |
|---|---|
| A follower dropped a replacement's request in silence. If the replacement's map did not list the leader, it was not ready until a newer map came. | **Fixed** by the reviewing model: the follower replies with its status, which lists the members. The story is TestAReplacementFindsALeaderThatItsMapDoesNotList. |
| A lossy recovery starts a group with no numbers. It learns them again from the map, from replicas, or at the replacement's next start. | **Open**, by reading alone. Run 2 is possible again in such a group, if no voter hears of the replacement for a whole move. |

## A fourth review: against the fault model

A reviewing model who wrote none of it held the changes from `eabb6bc` to `a7fc7f2` against [the fault model](../docs/fault-model.md). No write was lost.
The stories are in [`model_test.go`](../internal/lab/sim/model_test.go). None was tried on real processes.

| | The run | What became of it |
|---|---|---|
| 1 | A leader is suspended, and its monotonic clock stops. It wakes, commits a hold, and crashes. That entry's stopwatch and group time are both old, while the voters' reports ran on. The next leader adds the suspension, and the hold ends at once. No wall clock is wrong. | **Open** |
| 2 | One clock of three is set back during a power cut, by less than its length. Another voter has no report from the last term. The least report is taken, and a hold ends late by that step. | **Open** |
| 3 | A hold is written while two slow clocks of three make group time lag. A lossy recovery ages it by that lag, and it ends early. By reading, a restore does the same. | **Open** |
| 4 | The voters' disks stall for over twenty timeouts. A node that reaches them all says `unknown`. The model says that it waits. | **Open** |

Nothing was found in the rule for one voter or two, in `unknown` beside a restarted majority, or in the check of the election timeout.
On one real node, a folder and a backup from `eabb6bc` kept a key's time to live within 10 ms.

All 347 obligations hold. `_enough` matches `Count.Enough`: below three voters there is no larger quorum, and the code allows only trusted or vouched voters.

## A fifth review: preferred successors

A reviewing model who wrote none of it read the changes to elections from `a7fc7f2` to `a386210`, and found no wrong answer, lost write or group that stays without a leader.
No model changes, and the proof was not run again.

| Change | Why the models still hold |
|---|---|
| A preferred successor may run with a shorter log than another's. | It only chooses who runs. Votes and quorums are as before, and without a trusted majority a replica still defers to a newer log. |
| A suspicion lasts a quarter of a timeout. A leader steps down when its wall clock jumps ahead. | These are lost messages, and a step to a later term. |
| A turn always takes Raft's output before it acts. A vote carries a report of the stopwatch. | The count of votes reads nothing new. |
| A starting node asks through a hub. A removed replica no longer says that a majority is live. | The first is a route, and the reply still needs the nonce and a confirmed read. The second changes when a node gives up, and no vote. |

Two replicas can now each think that they come first, if one hears a voter that the other does not. Pre-vote keeps the one that cannot win from taking votes (argued).
With such a link, 80 simulated elections each took less than a timeout. A leader whose wall clock jumped back and forth at every tick cost up to 14 terms in 40 timeouts, and a write sent meanwhile was answered.
