# Who campaigns, and when

## The problem

A killed leader's sockets close [within milliseconds](08-a-killed-process-lingers.md), so every follower learns of the death at
the same moment. Raft's defence against split votes is a random wait about as long as the
election timeout, which would be the whole of our budget.

## The options (argued; the results are in `results/`)

1. **Random waits, but short.** Either they collide or they are not short.
2. **A fixed order of successors, a few milliseconds apart.** Under load the followers' logs differ,
   and the first in line often cannot win. Each such turn is lost time, and the spacing has to
   exceed a round trip and a sync, which we do not know in advance. A follower that has not yet seen
   the socket close also ignores the request, because it still has a leader.
3. **Everyone states its standing, and the best runs.** One more one-way message.

We built the third (package `election`). A dead leader's followers have logs that no longer change,
so all reach the same choice. Having sent a standing means having let go of the leader, so no
request is ignored. A false alarm reaches no majority and starts nothing. The same messages tell a
cold start who is present, and tell an origin whether it is cut off, both of which needed a
mechanism anyway.

Links can be one-way, so the best replica may be unable to win. It steps aside when it sees that;
failing that, the others run in rank order after half a timeout.

That is not enough if the one replica that reaches a majority needs the vote of the best, which Raft
denies to a shorter log. So a replica that reaches no majority sends those who mean to run the entries
that they lack (`replica/tail.go`). At first it only extended a log, because replacing entries could undo an
acknowledgement that a living leader still counts on. Now a replica whose log has diverged enters a new term
first, and takes only a tail that makes its log newer. If the missing entries have left memory, or 256 KB from
its commit index do not get that far, the group still waits for a link to heal.

## A candidate that cannot win

One seed in a million (226636) elected nobody for 10 s on a healed network. All three voters had restarted, so a leader needed every vote, and one of them
had an old disk. A replica that had missed its own removal still counted that one as a member, and ran too. It could never win, but it asked 3 ms sooner, and took that vote.
Both candidates then waited equally long, so every term went the same way. Now a replica does not run while a rival's standing names a committed entry
that is newer than its own log (TestARemovedReplicaDoesNotTakeAVoteThatTheMembersNeed). A random wait would only have made the collision less likely (argued).
The rule only forbids a campaign, which [the proof](../proof/README.md) allows at any time and never demands, and by `leader_completeness` that campaign would have been lost.

## Timers

Timeouts count *running* time. A loop that finds that it was paused or starved credits itself two
ticks at most, so a woken node does not start elections, or answer `unknown`, on the strength of a
silence that was its own.

A node says `unknown` after two and a half timeouts of running time without a sign of a majority, for over two of which it has been asking. The last sign
may precede a cut by as long as a reply takes, and the spare half covers that. Peers that all stay silent for longer look exactly like a cut, and no timer can tell them apart.

The audit (`results/audit.md` at 69a0d942) once saw `unknown` 309 ms after a fault began. Its record is gone, but its recorder showed the like again under overload, as early as 6 ms. In those 17 faults,
by their own traces, the nodes decided none sooner than 464 ms, and no tagged connection got one sooner. The early replies were on ordinary connections, to requests that were 10 to 29 s old. Each
node had been cut off in an earlier fault, so we take them for answers of that time that had waited behind other replies. We changed nothing.
