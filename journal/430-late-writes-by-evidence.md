# 430. Late writes, by the evidence that is there

Five finds let a plain `DEL` free a seat that was sold after its client had left, or after a fault had held it for seconds. In each, some process had the evidence, and the lease did not use it.

| Find | The evidence |
|---|---|
| [suspect-2](bugs/suspect-2-a-close-that-had-arrived-was-ignored.md), [suspect-3](bugs/suspect-3-input-that-flowed-after-a-close.md), [wire-11](bugs/wire-11-a-write-behind-a-block-outlived-its-client.md) | The close was in the server's socket. |
| [suspect-1](bugs/suspect-1-a-lost-forward-ran-late.md) | The transport had given up the connection that held the forward. |
| [suspect-20](bugs/suspect-20-a-cut-passed-for-distance.md) | The next round trip was short. |

## A close, or a half-close?

TCP shows both as one FIN, until a reply draws a reset. `nc -N < file` sends that FIN and still reads.

| Rule | Result |
|---|---|
| Any FIN ends all leases | Argued. It refuses the tail of every `nc -N`, and a single command by chance. |
| A FIN ends them once the write is 25 ms old, and no reply has been taken for as long | Built first, and dropped unrun. It depends on the server's speed: one slow sync refuses a half-closed pipeline. |
| The tester's patch: a FIN that has come when an idle connection's write is read | It misses a write behind another, and one that has been begun. |
| **A FIN is a hang-up, unless it comes right behind input that was read at once** | Chosen. |

The kernel dates the last data, the last reply and the FIN. A FIN that follows a beat of silence both ways is from a client that has waited, and given up.
So is one behind input that has lain unread and unanswered for a beat, or behind a command that took over a lease to arrive. A beat, 50 ms, is more than Linux delays an acknowledgement.
It costs no system call until the poller has seen an end, or the input is over 10 ms old. With TLS the alert is data too, so the last longer record counts.

`Lease.Deadline` used to give every write 400 ms from its date, whatever was known of its client. Now a client that has gone ends it.
That first broke the leases that proxies give to nodes, whose stand-in for a client said "gone" to mean "never seen". The test of [431](431-tests-of-hang-ups-on-a-scripted-socket.md) showed it, in its first run.

## A lost forward

Renewals pass in the control lane, and say nothing of the data lane.

- **The origin asks the transport at each answered renewal.** If the lane has given up a connection, it forwards again at once: the find's `DEL` took 60 to 90 ms, and not 2.9 s. A stalled lane counts as a gap, also to a node that is no neighbour.
  Asking at every beat was rejected: after a leader's death it would send the whole window every 50 ms, to nobody.
- **A copy is as old as the first forward.** Nothing tells of a loss beyond a relay. So a copy that leaves over a lease after the first has a deadline that has passed, and no renewal revives it. A leader that has the first ignores the copy, so a queue still makes no write late.
  The tester's shorter timer left 1 run of 5 at a timeout of 20 s.

No message changes. A leader of b01ab46a lets a renewal revive such a copy, as before.

## Distance

One slow answer cannot tell a far leader from a cut. Two can, if the second was asked after the first was answered. So the allowance is the least of the last four such rounds.
Until there are two, a gap of over a lease is kept to be judged, and no deadline is given out while there is such a gap, or the one trip took over 50 ms.
This replaces the bound by an earlier reading, and the manual's "up to half an election timeout" is gone.

Our first try trusted one trip of under 50 ms. A cut of 450 ms then passed, since the last renewal that had waited in it took 38 ms.

## Costs

- The first plain write to a leader that is over 50 ms away, and not timed by pings, waits one more round trip.
- A client that half-closes 50 ms or more after its last command loses its unlogged writes at once, and not after 400 ms. So does one that half-closes at once, if the server takes as long to read it.
  The manual asks both to use `REQ`, which that of b01ab46a did only of the second. TestPlainWritesBeforeAHalfCloseAreExecuted injects no fault, and is now `untimed`, lest a stall of 50 ms fail it.
- A write is refused if it gets no reply for 400 ms while a later command of its connection takes as long to arrive.

**That last rule first refused an ordinary load.** `redis-benchmark -P 16 -d 100000` stopped at a proxy, most likely since its commands also lie half read while it serves other connections, or while the reader waits for room.
Now a command hides its client only while its bytes keep coming and the reader keeps up. That load then passed six times of six.

## What no server can see

In each case the server gets the very packets that a client which is still waiting would send, so it must treat both alike. To refuse both would refuse ordinary loads.

- **A close that has not arrived.** It waits behind input in the client's machine, or in a cut ([history-3](bugs/history-3-a-write-that-waited-in-a-cut.md)). The first reply draws a reset, so this ends at the first write that is answered. The script of history-3, whose cuts last 3 s, undid 0 sales of 400.
- **A close that comes after the forward has left.** The origin sends a passed deadline at its next beat, but the leader may have logged the write by then. An origin asks about no write that is under 25 ms old.
- **A close right behind a command that is read at once.** That is `nc -N`. Its write keeps the usual lease, which only replies renew.
