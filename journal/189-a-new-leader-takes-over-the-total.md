# 189. A new leader that takes over the total makes verdicts late

## The problem

A node holds at most what it has lately served. A follower has served no writes, so as a new leader it shed a hot group's backlog until its total had doubled often enough ([168](168-rehearsing-the-fleet.md)).
`bench faults pending` never showed that: it has one client and an idle group. The new kind `pending-sale` does. Its last holds were sent four times, and shed three.

## Options

One group with 40,000 writes a second, syncs of 15 ms, and 20,000 holds from 48 clients, on five cores. The first column is without [187](187-the-long-round-was-spent-unread.md)'s third rule, which sends entries before the first answer.

| The new leader's further room | Holds refused | With that rule |
|---|---|---|
| None | 3,199; 4,288 | 4,297; 4,355 |
| What the group has lately committed in one timeout | 2,245; 4,800; 4,176 | 811; 2,446; 92 |
| **In two timeouts** | Not run | **0; 0; 0** |
| No limit | 0; 0 | 0; 0 |

The last verdict came after 245 to 373 ms in all of them.

168 gave a fixed room, and took it back because a node cannot know what it will carry. But every replica knows what its group has been committing, and two timeouts is the time that the verdicts have.
A group that was idle gets nothing, so a burst on it is still shed at first. So is a backlog far beyond the group's usual work.

## Results

On 32 cores, with 50,000 writes a second and side by side, 2,832, 4,189 and 7,277 holds were refused without this and 187's rules 1 and 3, and **0, 0 and 11** with them.

**On real machines it broke the promise.** This is the fleet's hottest group with 21,120 holds and clients' rounds of 70 to 150 ms, in turn, with five kills a run.

| | With the room | Without |
|---|---|---|
| Holds that committed | 18,200 to 21,100 | 9,700 to 19,200 |
| Verdicts later than two timeouts | **8,611; 12,845; 12,446** | 5; 11; 4 |
| The sale's refusals, thousands | 493; 292; 403 | 182; 164; 55 |

With no added delay, two kills of 23 still had late verdicts. **So it is taken back; the code is at f5707fb2.** A true `not-applied` in time keeps the promise, and a late commit does not.
Our mistake was to count only the writes. The sockets' figures suggest that the new leader's link is full for about 100 ms, of the backlog, copies, questions and handshakes.
That every pending hold commits stays missed, now with two designs measured against it.

## Tests

The room's own two tests went with it. No other was changed or removed. `pending` and `forwarded` open their route with a key of their own, and no longer with a seat of the sale.
