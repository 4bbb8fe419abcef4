# 372. More parts for a replica and for an origin

`Replica` had grown to 194 methods, and `origin.writes` to 74. Their files were small, but every method could reach every field.
We looked for fields that only a few methods change, and gave those a type. `Replica` now has 164 methods, and `writes` 51.

| Part | Its job | What else it gets |
|---|---|---|
| `replica.reads` | answers reads and questions from the state | the `view`, group time, the servers of replies and of the feed; the leadership for one call |
| `replica.checker` | confirms a leader's rounds of reads | the `view`, the messenger, group time, `reads` |
| `replica.Cut` | keeps the state at one entry for a backup | the state machine |
| `replica.leadership` | had only fields; now judges its quorum, and filters appends and replies | the `view`, the messenger, Raft's node |
| `origin.proposals` | the queue and its serials | nothing |
| `origin.backlog` | says which writes an election caught, and when to cancel them | the queue, the credit |
| `origin.roomQueue` | had only the waiting writes; now decides who waits | the backlog |
| `origin.purger` | cancels stuck writes in the control lane | the queue and the backlog, to read |
| `origin.scout` | tries all relays at once | two numbers for each call |
| `origin.renewer` | now also finds the deadlines that it renews | the queue, the clock of leases |

## What stayed, and why

- **Whatever calls `drain`**, which can change the replica's role in the middle of a method: elections, votes, fences, disputes and proposing. A part with a callback for that would point to the whole under another name.
- **Whatever calls `decide`**, which ends a proposal, and touches the credit, the room, the resends and the sequences at once.
- **Sleep and reports.** They read nearly every part, so their type would be the replica.

So both types are still large. To go further, `drain` would have to run only between a replica's steps. That changes the order of messages, and is no change of structure alone.

## Checks

TestDigest printed 7b6fbf198e6b49c1, of 1,642,592 calls in 300 seeds, at 6642164d and with each of the two changes on top of it.

The 37 planted edits in the two packages still apply and build. Seven were reworded, since their code has moved.

| On a busy machine, in turn | Before | After |
|---|---|---|
| A tracker takes, forwards and answers 64 writes, µs | 18.3, 19.9, 18.6, 18.0, 20.9 | 18.3, 17.9, 15.8, 15.0, 19.4 |
| Its allocations | 0 | 0 |
| Allocations in ten seeds of the simulator, millions | 21.836 | 21.838 |

The differences in time are within the noise. A replica's reads were not timed by themselves.
