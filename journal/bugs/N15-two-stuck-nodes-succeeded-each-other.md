# N15. Two nodes with stuck lanes succeeded each other as leader

**How it showed.** A model that did not write the change found it on real processes, while trying to break [N12](N12-a-stuck-leader-kept-its-office.md)'s fix.
Two nodes of five lost every packet of over 1,400 bytes that they sent. A group went from one to the other every 0.4 s, and writes at the healthy majority were silent for up to 5.1 s. No answer was wrong.

**Cause.** A deposed node sends nothing large, so it is soon no longer suspected. It then stood in the next election like any other, and won if it was a named successor.

**Fix.** A replica stands aside if its node's data lanes to or from a majority of the voters were [stuck](N11-writes-silent-behind-a-stuck-lane.md) in the last 8 s, which is the longest probation.
That changes only who runs first, and no rule of voting. The models let any voter run at any time.

It stands aside for the first half of an election timeout only. It may be the only voter that can win, and one that stands aside is not sent the entries that it lacks.

Letting two stuck nodes be demoted at once was tried by the finder, and did not help.

**Cost.** If only such a node can win, or all voters are such nodes, the election is late by half a timeout, and perhaps by one failed candidacy. No format changed.
Each of the two nodes can still lead once before it stands aside, and again when the 8 s are over. Each time costs the group about 0.4 s.

**Tests.** TestTwoNodesWhoseLanesAreStuckDoNotSucceedEachOther fails without the fix. TestANodeThatWasStuckLeadsIfNoOtherCan holds what must not change.
In the first case, none of 31,000 writes in three runs now waits for over 1 s. Before, some did in five runs of six.

**Tested** by a model that did not write the fix: on real processes, none of 9,000 writes in the first case waited for over 1 s. A failover 2 s after the whole cluster had been paused, cut off, lossy or flooded was as quick as before. After a lack of CPU it was so in three rounds of four; the fourth took 240 ms, which was not explained.
After all links had dropped large packets, writes waited about 120 ms for a killed leader's successor, against mostly 30 ms before, and up to 280 ms for a paused one's, against about 70 ms.
The fix does not cover two nodes whose lanes stick at the same moment. With one such pair after another, a write at the healthy majority waited for over 1 s in most rounds, with the fix or without.
It waited for 2.5 s or more in 19 of 90 rounds, and at worst 8 s; before, in 12 of 90, and at worst 4.7 s. The cause was not traced. With one such node, none waited for over 0.5 s. The new tests were only read.
