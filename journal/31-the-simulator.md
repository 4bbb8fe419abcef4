# The simulator

## The problem

The core's hard cases need three or four faults to meet within a millisecond. Real processes get there
rarely, and never twice. And two of the promises, the two election timeouts and "only cut-off nodes say
unknown", mean nothing while faults keep changing.

## What it is

`internal/lab/sim` drives `host.Host` as a node's loop does, and `settle.Group` as the Go client does, from
one queue of events. Messages go through the real codec. The disk is a model of the store's rules, since the
store has goroutines; the RESP layer and placement are left out too. A run is four spells and a liveness
phase. A seed makes about 800 calls, and costs about 50 ms of one core (20,000 seeds in 1,000 core-seconds,
on a busy machine). Each seed has since got [a second run](55-a-simulator-that-finds-holes-in-rejoining.md), and cost 76 ms in all. With the proof's invariants checked too, 10,000 seeds took 127 ms each on an overloaded machine.

**Faults that hold still.** Storms are judged for safety only. A trial strikes a whole cluster once, and then
works out from the links who is in the majority. Its first false alarms were all leftovers of the spell before:
a late frame, a slow sync, a removed replica. So it waits for those to end.

**A chronicle beside the history.** The independent checker judges what clients saw. It cannot see a vote that
left too early, and below the ID floor no client can settle a write. So the simulator also keeps each group's
true log, checks every replica and answer against it as they happen, and gives the checker the last word on open
writes. Every write then has a position, and Porcupine is only a second opinion on a small budget.

## What was guessed wrong

**That random storms would find old-disk bugs.** With the cold quorum cut to a bare majority, 5,000 seeds of
storms passed. A spell that aims the lost disk (a bare majority commits, one of it forgets and changes sides) caught
it by seed 7. Likewise "unknown without asking the peers" survived until a spell made nodes wait long without
cutting them off. Planting bugs showed what the seeds were missing; passing did not.

**That the bugs would be in fate and rejoining.** Most were about time and about liveness: see [30](30-bugs-found.md).

## Planted bugs

    go test ./internal/lab/sim -v -run TestPlantedBugs -plant

substitutes a line or two with the compiler's `-overlay`, and runs seeds until five fail, which must be within 10,000: 148 s for all 38 on 12 cores.
The plain tests fail if a substitution no longer fits the source.

| Bug | Caught by |
|---|---|
| `not-applied` on seeing a higher term | not-applied |
| forwarding without the term fence | not-applied; history: positions |
| reading the local copy | history: linearizable |
| a read joins a round already started | history: linearizable |
| acknowledging before fsync | durable-ack |
| the outcome table left out of snapshots | true-outcome |
| voting straight after a restart from an old disk | one-leader, one-log, liveness; history: id-rules |
| votes asked for before the term is durable | durable-vote |

Twelve more, in rejoining, recovery, group time, routing, sequences and the client, are caught too. So are the eighteen in
[55](55-a-simulator-that-finds-holes-in-rejoining.md#what-it-catches), which include the four holes that these seeds had missed.

Five guards long rested on argument alone, because others overlap them and 1,500 seeds passed without each. All now have a story that fails without them.

| Guard | Story | Seeds catch it |
|---|---|---|
| The nonce on votes | TestAVoteForAnEarlierStartDoesNotCount | No |
| The nonce on `Admit` | TestAnAdmissionOfAnEarlierStartDoesNotCount | Yes |
| Refusing to repeat a vote | TestAVoteIsNotRepeatedToACandidateOnAnOldDisk | No |
| The commit index withheld from a doubted replica | TestAReplicaInDoubtDoesNotTakeACommitIndexFromAHeartbeat | Yes |
| No grace after a refusal | TestAfterARefusalNoWaitExcusesTheFifthVoter | No: it takes two lost disks at once |

## Where the promises end

The seeds found these, and they are limits, not bugs:

- Clocks that were set back and voters that are silent must be a minority *together* when a restarted replica is elected.
  Otherwise group time lags, and holds written meanwhile end early. Runs in which that happens are counted
  (`clock.no-sound-majority`), and expiry is not judged in them.
- A group that shrinks to two voters may have its newest entries on one of them and on the removed replica. If that one
  disk is then lost, the group stops, safely, until `recover`. Such groups lose no disks here.
- If a partition falls between a change's commit and the news of it, a majority of the new members may be unable to
  elect. That is Raft's. A trial expects a leader only if both memberships have a majority.
