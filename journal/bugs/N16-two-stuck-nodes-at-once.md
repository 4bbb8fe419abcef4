# N16. Two nodes that lost their large packets at once could silence a healthy majority

**How it showed.** Of five nodes, one pair after another lost the large packets that it sent. In most rounds a write at a healthy node was silent for over 1 s, and in 19 of 90 for 2.5 to 8 s.
It was so before the fix of N15 too, in 12 of 90. With one such node, no write waited for over 0.5 s. No answer was wrong.

**Who found it.** A testing model of that fix, on real processes.

**Cause.** The simulator showed three.

1. A node [stood aside](N15-two-stuck-nodes-succeeded-each-other.md) if its lanes with most voters had each been stuck at some time in 8 s. After three faulty leaders, that was true of every healthy node.
   All stood aside, and the faulty pair succeeded each other again.
2. A stuck lane had to stand out from the others. If two leaders of different groups stuck at once, each excused the other.
3. One member of a group was demoted at a time. The three healthy nodes chose differently, so neither leader had a majority against it.

**Fix.** A node stands aside only if those lanes were stuck at the same time. A neighbour whose lane is stuck is slow without any comparison, and is demoted beside another that is stuck or gravely slow.
A majority must still agree, and a node that suspects most of its neighbours still blames itself. No rule of voting changed.

And with [N13](N13-a-stuck-lane-with-no-way-round.md)'s fix, such lanes carry their frames again after about half a second.

**Cost.** Two nodes of a group that read no data for 300 ms can now both lose their leaderships. With 20% loss on all links, six runs of 20 s had 29 elections and 618 writes on average, against 24 and 676 before. No format changed.
If every voter has had the fault within 8 s, all stand aside, and a faulty one can be elected again. That happened in 1 of 160 simulated rounds, whose lanes have no small packets, and cost 3 s.

**Tests.** TestWritesGoOnWhileOnePairOfNodesAfterAnotherIsStuck, which is unchanged but for its mark, and TestTwoLeadersWhoseLanesStickAtOnceAreBothDeposed fail without the fix.
In 400 simulated rounds with one group, a write waited for over 1 s in 270 before, and in none with the first part. In 160 rounds with five groups, that was so in 127 with the first part, in 22 with the second too, and in 1 with all.
In the testing model's case on real processes, no write of 20 rounds waited for over 0.6 s, nor for over 0.4 s in 20 rounds with small packets switched off. Just before, 10 of 14 rounds had one of 1 s or more, and the worst took 4 s.

**Tested** by a model that did not write the fix: in 40 rounds of the first case on real processes, no write at a healthy node waited for over 0.6 s. Half had TLS, and half dropped all packets of over 600 bytes, so that small ones could not help.
At 9c0f860, 7 of 10 rounds had a wait of over 1 s, and the worst took 4.1 s. With 20% loss on all links, 24 runs of each build had as many elections (21.6 and 21.4 a run) and as many writes. The rule for standing aside was only read.
