# N13. Writes are silent behind a stuck lane that their node cannot go round

**Open.** It is what [N11](bug-N11-writes-silent-behind-a-stuck-lane.md)'s fix leaves, and that fix's author showed it in the simulator.

**How it shows.** A path drops large packets and passes small ones. A large write, and the writes behind it, get no answer for as long as that lasts, in two cases. No answer is wrong.

- Every way from the origin to the leader has such a link, as when the fault is at the origin's own interface. It ought to say `unknown`.
- The origin shares no group with the leader. It ought to take a relay.

**Cause.** Probes are small, so the origin does not count as cut off. And a node watches only the lanes to its neighbours.

**Why it is open.** No fix was tried. A lane also stands still when its receiver is too busy to read, and `unknown` from a node that is connected would break a firmer promise.
A fix must tell those two apart, perhaps by the receiver's word. The second case needs the lanes to other nodes sampled while they are in use.

**What to do.** Ask another node under the same ID, and mend the path's MTU.

**Tests.** TestAWriteIsAnsweredThoughEveryLaneFromItsNodeIsStuck and TestAWriteGoesRoundAStuckLaneFromANodeThatIsNoNeighbour are expected to fail.
