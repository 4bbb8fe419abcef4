# Group time

## The problem

Holds expire and outcomes are forgotten by time. Replicas must agree on both, and a minority of
clocks may jump by hours either way.

## The options (argued, then checked by the simulator's clock faults)

1. **The leader's wall clock.** One jump ahead releases every hold and forgets every outcome, for good.
2. **Time counted by the leader's monotonic clock.** It stops during elections and outages, so it drifts
   away from the clocks that date request IDs, and in the end every ID is "from the future".
3. **The latest time that a majority of voters' clocks has reached**, never falling. Chosen.

Every Raft message carries its sender's wall clock, so this costs no messages.

The third has a gap of its own. With two voters down and one of the other three hours behind, time
stops; holds written meanwhile get old deadlines, and expire early when it catches up. So while any
voter is unheard the leader lets time coast on its monotonic clock. Once all are heard, and have been
behind for five election timeouts, it follows the majority again, which keeps coasting errors from adding up.
(Following at once let readings that had waited in a socket set time back: see [30](30-bugs-found.md).)

A leader that has just started has nothing to coast from. It stamps nothing until it has read a majority
of clocks, and if slow clocks and silent voters then make a majority between them, time does lag.

A million seeds at a1440f9 found four such runs. In one (456903) the leader's own clock was the slow one, and it took that for confirmation. It now waits up to a timeout
for the missing voters if any clock that it has read is later. **The other three still fail** (12369, 275750 and 352849): a leader with a wrong clock had no estimate, and
ended up with a time in the past, so a hold ended early. In 12369 a follower knew the right time all along. The next thing to try is that followers report their estimate of group time, and
that a leader without one starts from the latest of those.

## Expiry without traffic

Only an entry moves a replica's time. An idle leader appends an empty one when an expiry is due, at most
every half tick, and reads wait for it. Waiting on every read for which some key is due would have made
reads as slow as writes, since in a sale some hold is always due. So a busy group can show a key for as long as
one commit takes after its deadline, and never hides one before it.

Times to live are shown against the replica's estimate of group time, or they would stand still in
an idle group. Whether a key exists never depends on that estimate.
