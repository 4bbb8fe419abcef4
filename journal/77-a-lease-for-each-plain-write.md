# A lease for each plain write

**The problem.** A node freezes. redis-py times out, sends its `DEL` to another node, and the seat is sold. The node wakes, reads the first `DEL` from its socket,
gives it a new ID and executes it. The seat is sold again, and no program sees an error. That happened in 7 runs of 7 at d6876b1, and in 0 of 5 on a Valkey cluster,
whose deposed master redirects. Any Verdict node forwards any write. The gateway guide allowed plain writes if "doing it twice is harmless", as `DEL` seems to be.

**What must hold.** A write without an ID never enters the log once it may have waited over 400 ms because of a pause or a cut, or for any reason if its client has hung up. Overload alone refuses nothing.

| Option | Why, or why not |
|---|---|
| After a pause, refuse what the sockets hold | It misses a copy that was forwarded, and a cut that only the client knows of. |
| One fixed deadline for each write | A pipeline of a million writes takes about 2 s here, so most of it would be refused. So would every write behind a slow disk or a narrow lane. |
| The leader ignores a late forward, and the origin sends it again with a new deadline | On a lane whose queue is always over 400 ms, no copy is ever in time. |
| Add up the time lost in all gaps | It needs a list of gaps for each group, and a few hiccups of a busy machine add up over a long pipeline. |
| **A lease of 400 ms, renewed while all is well** | Chosen. Each part of the way keeps two numbers (`lease.Contact`). Two gaps of 300 ms, with real contact between them, end nothing. |

The first four were argued, not built.

## How it works

1. `arrival.Conn` dates a connection's input in bursts. A reader that was waiting needs no system call for that. After a pause it asks TCP when the segment came. If there were several, the burst is as old as the pause.
   A burst that never ends gets a later date after each socket's worth of bytes. Otherwise one pause would refuse a saturating client for ever.
2. The origin renews the lease while the client takes replies, the process has its beat, and the leader answers. It refuses a late write that never got an ID.
3. A forward carries the deadline by the leader's clock. A `Renewal` in the control lane moves the deadlines of those that wait, or ends them after a hang-up. Its answer is the reading of that clock.
4. Just before the append, the leader replaces a late write with its cancellation. So the outcome table answers every copy in every term, no format changes, and a refused write cannot come back after a later one.
   For the proof it is a `CANCEL`. An origin settles a late attempt by forwarding it with a deadline that has passed.

**A cut between a client and its node** leaves no mark on the bytes, and the client's FIN comes a round trip or more after them. So the first plain write after 400 ms of silence waits for that round trip.
It is refused if the input then ends, or if the node has itself been cut off so lately that TCP may still be backing off.

**The costs.** That wait; one round trip to the leader before a node's first plain write in a term, or after 10 s without one; and `(sleep 1; echo SET a b) | nc -N` gets `NOTREADY`.
A client that closes its half behind an idle spell sends the same packets as one that gave up during a cut. None of the costs was timed.

## What failed

- **The leader's clock in every status.** Old news only makes a deadline earlier, which is safe, and we took that for enough. But a status that had waited through a pause cancelled writes of 20 ms with no fault left, in the simulator.
  A reading now counts only if it answers a recent question.
- **Sending the parts of a late sequence back one by one.** At a cut-off node each read then waited for its own refusal, and 3 seeds of 100 broke the promise of a prompt answer. They are refused together.
- **Counting all time without a leader.** A node that reaches a restarted majority has always kept its writes, and nothing can commit elsewhere meanwhile. Our first exception for that used the view's time of last life.
  The node's own replica refreshes that while it still believes in a leader, and 2 seeds of 100 appended a write after 1.5 s without one. Only another node's reply counts now.
- **Waiting 1.25 round trips for the next segment.** After a cut, a BBR sender left about two between the first segment and the second, and 123 of a pipeline's 200 writes were executed late.
  After a full segment the wait is now eight, and what follows a refused one within 400 ms is refused too. For a cut that no node noticed, this rests on how the sender paces: a slower one gets its first segments through.

## What was checked

The trials send 21 kinds of plain write with go-redis, each from a client that hangs up and one that stays. Cuts drop packets below TCP.

| Fault | Late writes at d6876b1, in one trial | Now, in 50 trials |
|---|--:|--:|
| The node is frozen: a leader; a follower | 42 of 42, each | 0 |
| The leader is frozen with the forwards in its socket, and stays in office | 42 of 42 | 0 |
| The node is cut off from all: a leader; a follower | 42 of 42, each | 0 |
| A follower is cut off from its peers only | 0 of 42 | 0 |
| Only the client is cut off, and hangs up | 21 of 21 | 0 |

    go test ./e2e -run TestALatePlainWrite -late-rounds 50 -timeout 30m

With redis-py, the story at the top lost the sale in 10 freezes of 10 at d6876b1, and now in 0 of 50. The script did the resend itself, since the cluster client of 4.3.4 crashes at a timeout.

The simulator gives every plain write a lease, lets some clients hang up, and holds each append against its own record of when the origin heard a leader. It has four planted bugs for this.
`redis-benchmark -c 2000 -P 500` kept a million plain writes outstanding, with a median wait of 1.2 s, and got no error.
No test was removed, renamed or restated.

**Not covered.** A machine whose monotonic clock stops while it is suspended does not see that pause. A client that hangs up behind more input than the sockets hold is seen to be gone only when a reply reaches it.

## The independent check

A model that had not written the rule read it, and tried it on real processes. The design's commits removed or loosened no test. Two faults let a late write in, and both are mended.

**A leader in a minority.** Five nodes, an election timeout of 1 s, the leader and one follower cut off for 600 ms. The others sold the seat. After the heal, both nodes proposed their `DEL` again, and it was executed: 6 of 6.
The leader had renewed every lease, since it steps down only after an election timeout. A short timeout narrows the hole, and the trials had three nodes, whose minority hears nobody.
The simulator's check counts any leader as contact, so it shared the mistake. `Renewed` now says for how long a majority has left the leader's pings unanswered, and the origin dates its contact by that. Now 0 of 6.

**A machine whose clocks stop.** The paragraph "Not covered" left that out, but the fault model has it. The clock of leases now includes the time that the monotonic clock is known to have missed, and all else treats that as a pause and a cut.

| Source of the missed time | Why, or why not |
|---|---|
| The wall clock | A step would end good leases, and lengthen others, and a paused machine may not move it. It only says when to read the boot clock, which costs a system call. |
| The boot clock | Used. It covers a sleep, also of a lone node, but not a hypervisor's pause. |
| Group time | A node may have no earlier reading of the group, and it may jump. |
| **Other machines' monotonic clocks** (`lease.Witness`) | Used. Each answer to a ping has one. An answer bounds the other's lead from above, and a later one from below, so no delay can feign a pause. |

A new reading of the leader's clock is what would revive an old write, so each is checked against that leader's earlier ones. If there are none, it waits for one ping to a neighbour.
Two wrong guesses, both shown by the simulator. We expected pings to come soon anyway, but echoes stand in for them, and a node learnt of its pause 220 ms after a cut had healed.
And a node without neighbours, whose deadlines had all passed, had no reason to read the clock again for 5 s. A cancellation is one now.
This is checked in the simulator (leader, follower, node without replicas) and with a feigned boot clock. No real machine was suspended.

Still unseen, if every clock of the machine stops: a node without neighbours whose leader is new to it, and a leader that wakes in office and appends within one round trip. The latter's group has committed nothing meanwhile.

**A cut between a client and its node, with no hang-up behind the bytes, has no fix.** In one history a client is idle, and writes at time t. In the other it wrote a second earlier, and the network, or a relay that keeps
acknowledging, delivers that at t. The node gets the same bytes at the same times, and RESP lets it ask nothing. It must serve the first, so it serves the second. The same holds if the hang-up, or the rest of a paced pipeline, comes later than any wait that the node chooses.
That is wider than "a write that its library sends a second time". But a client that is still waiting is not harmed, so the harm needs one that has gone on without its reply.

**`(sleep 1; echo SET a b) | nc -N`** keeps its `NOTREADY`, which is true and now names the half-close. It sends the packets of a client that gave up in a cut. Only data from the node tells them apart, and RESP has no byte that begins every reply.
A byte of urgent data would do on a direct connection, but a relay would swallow it, and the late write would be back. Argued, not built.

**A write that waits over 400 ms beside a majority without a leader** is kept, though a pause may have caused that election. Nothing commits meanwhile, so it is no later, against other writes, than one sent at the election's end.
That is still short of the rule's letter. The proxy had the same exception, lost a race by it, and has dropped it (journal 78). A node kept it, for the sake of a restarted majority, until [the second check](#the-second-check).

**TLS** held: single writes and pipelines of 2,001, from clients that stay and that hang up, through a freeze.

## The second check

Another model took up that last exception. **It was a wrong answer.** Three nodes; the leader is frozen, and a follower restarts, so the other two hear each other and cannot elect.
One of them holds a `DEL` for 800 ms. The leader wakes, and the seat is sold there. The `DEL` then deleted the sale in 4 runs of 4. The argument had been that nothing commits meanwhile.
But the client's next write waits for the same election, and either may enter the log first.

The exception is gone, which took two lines away. Nodes and proxies now have one rule: only service renews a lease. The price is that a plain write gets `NOTREADY` after 400 ms without a leader, as at a cold start.
The simulator's own record had counted a leaderless majority as contact too, and no longer does.

| Test | Change |
|---|---|
| TestANodeThatReachesARestartedMajorityWaits | It demanded that a plain write wait through the outage, which is this fault. That write is now a `REQ`, with the same checks. Two plain writes are added, which must be `not-applied` and never `unknown`, and the counter must show that. |
| TestAnEncodedCommandCanDoNoMoreThanOneInWords | The first check had loosened its `ENCODED CLOCK` from `OK` to any reply, even an error. It now wants the node's clock, between two readings. |

TestOnlyServiceShowsThatAGroupIsWithinReach is a sound replacement: the old test demanded the fault, and the new one checks both directions. TestSoak became stricter.

**The proof about a cut of the client alone holds,** for a node that may send only replies. The two histories give it the same bytes at the same times, and a hang-up can be delayed beyond any wait.
It is a proof about what a node must be able to serve, and not about every network: TCP's timestamps would show some such bytes as late, but are renewed by each retransmission, and end at a relay.

**The rule does not close the three cases in which every clock stops.** It finds a gap by the node's own clock, and that shows none.

| Case | What would close it, and its price |
|---|---|
| A node without neighbours, whose leader is new to it | Ending all leases at each new leader. Then every failover fails that node's plain writes. |
| A leader that wakes in office | A round to its majority before each append of a plain write, which doubles its latency. |
| A proxy, until its next sample of a known node's clock | A round trip before each attempt, and still the first case at a node that is new to it. |

## A clock that had not stood still

Seeds 461, 1196 and 5592 cancelled a plain write with no fault left. A restarted node had taken a late answer to its *earlier* process's ping for a timely reading of a neighbour's clock.
The next true reading then looked like a leap, so it moved its own clock of leases on, by up to 1.8 s. That only ends leases early, so no answer was false.
Stamps began at zero in each process, and an old one was told from a new one only by being too large. They now begin at the process's time of day.
A scratch check of 300 seeds found such a false leap in 9 before that, and in 6 after. In the two that were traced, a replaced process had woken, and answered under the same node's number with another clock.
That is left: it needs that rare fault, and costs one true `NOTREADY` for the plain writes in flight.
