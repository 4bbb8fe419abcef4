# history-10: the proxy said `unknown cut-off` without a fault

**Found by** a model that checked recorded histories against the promises.

**How it showed.** 400 buyers ran the guide's `best.lua` through the proxy, and 50 sent `SET NX`. About 40% of both got `unknown cut-off`, with no fault and no election.

**The cause.** The leader had more scripts than it runs in the proxy's 2.5 s. The proxy then gave up on writes that were still open, and called every timeout `cut-off`.
A `CANCEL` would not have helped, since it waited in the same queue. The Go client had the same mistake, at its longer `Timeout`.

**The fix.** [A cancellation now overtakes the queue](history-9-verdicts-waited-behind-scripts.md), and the logic that the proxy and the Go client share sends one (`settle/cancel.go`):

- two election timeouts before a write's deadline, or at half of its time if that is later;
- 1.25 timeouts after an election that caught the write, if under a third of the client's backlog has ended. A client's resends reach the new leader after the election, so no node takes them for caught.

No first attempt begins in the last half of that margin. What is still `unknown` says `overloaded`, `no-leader` or `cut-off`, by what the nodes last said.

The cancellation goes beside the write, and changes nothing of what is known about it. Two of its answers need care.
`committed` may be about another command under a reused ID, so a write that is not fresh waits for its own answer. And `cancelled` must not stand in for the `EXPIRED` of a write that a recovery may have lost, so none is sent after a leap of terms.

**What else was considered,** by argument only.

| Option | Why not |
|---|---|
| Bound the leader's queue by its expected time, and refuse the rest | A node may not refuse a write whose ID others may have sent, and it does not know its client's timeout. |
| Cancel every caught write at 1.25 timeouts | That doubles the requests of a large backlog that is about to end anyway. |
| Send the cancellation in the write's place, as at the end of a lease | The write would lose its fence, and a reused ID would be told `committed`. |

**Result.** None of the 450 is `unknown`: 224 committed, and 226 were `not-applied cancelled`.

**The cost.** A write has 2.1 s of the proxy's 2.5 s to be begun, and an outage must end 200 ms sooner for it to be sent. A caller whose ID is cancelled needs a new one.
Holds that share a node with a flood of scripts still wait among them, and half were cancelled here. Below level 10, a cancellation waits in the queue as before.

**Tests.** TestAProxyCancelsWhatTheLeaderHasNoTimeFor, and those of `settle/cancel_test.go`. The simulator's clients cancel in the same way.
