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
