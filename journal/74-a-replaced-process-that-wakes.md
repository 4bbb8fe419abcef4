# A replaced process that wakes

**The problem.** The audit's plan `replace` failed (`results/audit.md` at 69a0d942) its check `cut-off-only`. A frozen node was replaced, and woke.
Its peers refused its lanes within 4 ms, but it ran on for 1.5 s, and said `unknown` from 0.5 s on. The audit met two causes, and we found a third:

1. A refusal was only logged. The node learned the news at its next poll of a random peer.
2. Once it knew, it stopped gracefully, and so waited for the requests that it held. No peer answers it, so they ended in `unknown`.
3. A peer refused it only after the replacement had opened a lane to that peer. A peer that had restarted since might know of it only from the map.
   That peer took the old process's frames, and sent the answers to the new address.

| Option | Why, or why not |
|---|---|
| Stop at the refusal | It comes before TLS. Anyone on the path could stop a node, and have it tell the operator to delete its folder. |
| Refuse after TLS, and stop at that | Sound, but a new version of the peer protocol. |
| Poll more often | Every node would pay, always. A poll can also wait 5 s for a peer that is frozen. |
| **Ask the peer that refused for news** | Chosen. That peer is alive, the call is authenticated, and it is the call that the poll makes. A forged refusal costs one call. |

**Now.** Each refusal makes that call. A replaced process closes its clients' connections without waiting for anything.
The transport takes incarnations from the map as well as from lanes, and closes the lanes of lower ones, so a process that wakes must dial.

**Before the first refusal** nothing is needed. A node says `unknown` only after it has searched for two election timeouts while running, and a freeze does not count.
The dial and the call take four round trips without TLS.

**What is left.** A process that was already cut off says `unknown` until it has reached a peer and that call has returned.
If no peer that it reaches knows of the replacement yet, it is not refused, and works as before.

**A wrong guess.** We expected the third cause for a node without replicas. But its replacement opens lanes too.

**Evidence.** TestReplacedProcessWakesAndNeverSaysUnknown and TestPeersRefuseAReplacedProcessByTheMapAlone fail without the change.
With only one cause put back they can pass by luck, if a poll comes just after the waking.
