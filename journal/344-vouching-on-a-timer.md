# 344. Vouching on a timer

**Problem.** With two of five nodes down, a clean reboot of a third stopped its groups until an operator ran `recover --yes` ([K18](bugs/K18-a-bare-majority-waits-for-an-operator.md)).
No node can tell that reboot from a start on an old copy of its disk. But many operators know that their disks are never restored from copies, and could say so beforehand.

**Decision.** `serve --vouch-after D` is that statement. It is off by default. It is a node's flag, because the placement group has no leader in such an outage either.

**What it risks.** Suppose that A, D and E commit a write while B and C lag. D and E go down, and A starts from an older copy of its disk. After the timer, A, B and C serve without that write, and nothing reports it.
Without the flag they wait. This is the loss that plain Raft accepts. The flag is also a lie if a folder's copy has run elsewhere, or if nodes that were named as gone start again.
While every disk is current, it risks nothing.

| When the timer runs | Result |
|---|---|
| From the process's start, in `server` (the prototype) | It served after 5.4 s at a setting of 5 s, twice. But the simulator cannot run it. And a node that boots early has vouched before any other is there, so the missing voters get no time at all (argued). |
| While the replica has no leader | The same flaw. |
| **While it hears a majority in an election, beyond the grace period** | Chosen. A fourth disk that comes in time makes the larger quorum, which is safe with an old copy, and nobody vouches. |

The time adds up over elections, so a link that comes and goes cannot keep a group down. The timer waits for the canvass by which a node learns that its group has been given up, since a vouch would end that.
An empty or damaged disk, or one that a peer has proved old, never vouches.

**Proof.** The timer takes the step `vouch` of `proof/rejoin`, which may be taken at any time, so the model needed no change. The counterexample for its rule "the operator is right" is the loss above.

**Simulator.** A quarter of the `long-pause` runs give the flag to every start whose disk is current, and no operator then vouches after a power cut. 6,000 seeds of that script passed. Three stories check when the timer must not fire.
