# N16. Two nodes that lose their large packets at once can silence a healthy majority

**Open.**

**How it showed.** Of five nodes, one pair after another lost the large packets that it sent. In most rounds a write at a healthy node was silent for over 1 s, and in 19 of 90 for 2.5 to 8 s.
It was so before the fix of N15 too, in 12 of 90. With one such node, no write waited for over 0.5 s. No answer was wrong.

**Who found it.** A tester of that fix, on real processes.

**Cause.** Not traced. In the longest rounds a faulty node stayed in office, and so it does in the simulator.

**What was tried.** Only one member of a group is demoted at a time. Lifting that limit for a node whose lane is stuck changed nothing in the simulator, and was dropped.

**Test.** TestWritesGoOnWhileOnePairOfNodesAfterAnotherIsStuck is expected to fail.
