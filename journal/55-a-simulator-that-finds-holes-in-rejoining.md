# A simulator that finds holes in rejoining

## The problem

Reviews found four holes in [rejoining](02-rejoining.md), the last of them [a lost tombstone](56-vouching-incarnations-and-tombstones.md). 100,000 seeds found none.
With the recount or the rule of the latest barrier taken out, 5,000 seeds still passed. Each hole needs a node that stays out of date for long,
and two to four disks that are lost one after another. The simulator could not get there, for three reasons:

1. It healed the cluster after each spell, so harm never added up.
2. Its faults did not look at what a message says. A stale node heard nothing and did no harm, or heard everything and was corrected.
3. A message was late by two seconds at most, and never aimed at a node that had just forgotten the answer.

## The options

| Option | Verdict |
|---|---|
| More seeds, or longer storms | Argued only. Four rare events must come in order, with no news in between. |
| A spell for each known hole | The stories are that already. They find nothing new. |
| A new spell among the four of a run | It would change every seed, and get a shape that seldom suits it. |
| **A second run for each seed, which never heals** | Built. The first run draws from its own random numbers, so it lost no fault and no check. |

## The long pause

One node is paused just as it sends a Raft message of a random type. Then come two to seven rounds. In each, some faults strike, the next
node loses its disk, old messages are delivered again, and the paused node may wake for a moment. The next disk goes as soon as the last node says that it has rejoined.

- **Stale nodes.** The paused node is stale, and a node that restarts may be so for a moment. A stale node gets no map, and no message that tells of a later term,
  later members, a lost election or its own replacement. All else reaches it. The filter knows what is news, and nothing of the holes.
- **Old messages.** The latest of each kind, term and sender is kept, delivered or not, so a vote is as likely to come again as a heartbeat.
- **Other faults.** Replicas move. A minority is left behind, and then meets the paused node. A node gets heartbeats but no entries. Any fault of a storm may strike.
- **Vouching.** The power fails, a bare majority returns, and an operator vouches for the disks that are current. The group must then commit. Vouches are also sent again later, and to empty disks.
- **Replacement.** An empty machine takes the paused node's name. Both run, and stale nodes go on sending to the old one.

Every run draws its own odds, and leaves most faults out.

Some checks now fire where a mistake is made, not where it does harm:

| Check | What must hold |
|---|---|
| `complete-leader` | A new leader has all that was committed in earlier terms. |
| `witness` | A replica that becomes trusted holds every barrier that it has witnessed. |
| `tombstone` | A node that has rejoined bars, on its disk, every replica that its lost disks held or barred. |
| `incarnation` | A replica knows of each replacement that the leader of its last entry knew of, and has stored it before it witnesses. |
| `vouch` | A replica counts as vouched for only if that start was, and it is not blank. |

## What it catches

Measured: the seeds that it took for five to fail. The test demands five in 10,000. All 38 planted bugs took 148 s on 12 cores of a busy machine.

| Planted bug | Seeds | Check |
|---|--:|---|
| A cold start needs no witnesses (the first hole, found while designing) | 75 | one-log |
| No recount | 101 | complete-leader, one-leader |
| A voter reaffirms after hearing a leader | 658 | complete-leader, one-leader |
| Backers of any barrier count | 611 | one-log |
| A lost tombstone stays lost | 51 | tombstone |
| Rejoined before the tombstone is durable; by a reply to an earlier start; by members that nobody confirmed | 409; 430; 448 | tombstone |
| An admission of an earlier start counts | 33 | one-log, witness, linearizable |
| A witness is trusted without its barrier | 324 | witness |
| A replica in doubt takes a heartbeat's commit index | 323 | one-log |
| A vouch ends the doubt | 1,313 | witness |
| A vouch for an empty disk; that outlasts its start; that counts for nothing | 1,852; 51; 51 | vouch; vouch; liveness |
| A replaced node still counts | 110 | complete-leader |
| A restart forgets who was replaced; a witness has not stored it | 357; 80 | incarnation |

The `tombstone` check was written with its hole in mind. Without it, 3 seeds of 4,000 found that hole by its harm.
The long pause costs 20 ms of one core, and the first run 56 ms.

Two more are planted, and caught by a story each, since 2,000 seeds caught neither: a voter that reaffirms after its disk is proved old, and one that does so after
it has fetched entries. The first elects a leader that lacks a committed write. The second breaks `grant_speaks_for_the_log`; we found no way for it to lose one.

Other guards are overlapped by others, and are not planted. Each has a story that fails without it, most in `guards_test.go`:

| Guard | Without it, 2,000 long pauses |
|---|---|
| The nonce on votes; a vote is not repeated | passed |
| A vouch reaches a leader in office; a snapshot waits for the incarnations | passed |
| A replaced sender is ignored; a replaced receiver closes (either alone) | passed |
| No grace after a refusal; a voter that has since led does not reaffirm | were not run |
| The vote of a replaced node is dropped; no replica is created that the map shows as removed | were not run |

## What was guessed wrong

**That a general generator would be enough.** The first version caught three holes once or twice in 3,000 seeds, and the tombstone never. Traces showed why:

- News leaked. A node that was stale for a moment told the paused one of a later term.
- A stale candidate that won did no visible harm until it committed. Now `complete-leader` fails at the election.
- Losing the leader's disk caused an election, which replaced the old votes. So some runs spare the leader until the last round.
- Three replicas with one paused cannot make up for a lost disk, so most such runs stopped at the first. Now victims that a group needs come last, and small groups move.
- Random changes of members seldom took a group away from what the paused node knew. Now most moves take the oldest replica, as a drain does.

So the faults are general, but **the odds were tuned on the known holes**. A hole of another kind may need other odds. Only one node is paused for long,
two disks are never lost at once, and no clock jumps in this run.

## What it found

- A node that had just started took one status, two seconds late, for the present. It dated an ID by it, below the floor, and a write without an ID got `EXPIRED`
  (seed 1480; TestALateReadingOfGroupTimeDoesNotDateIDsForLong). A reading that is behind the node's own clock now serves for one timeout, not four. The answer was true, and
  it takes a delay longer than the retention. Within that timeout it can still happen.
- A node whose map named only members that had gone asked nobody else, and said `unknown` although its peers knew the group (seed 2574).
  It now also asks the nodes that it tries as relays (TestANodeWhoseMapNamesOnlyRemovedMembersFindsTheGroup).
- The bound for nodes that are cut off was restored at the same time, and found a write that waited for ever: see [36](36-changed-fault-tests.md).
