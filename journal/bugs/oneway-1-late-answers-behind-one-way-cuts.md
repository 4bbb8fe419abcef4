# oneway-1. Answers are late behind one-way cuts

**Expected to fail:** TestALeaderThatIsLeftWithOneWayLinksGivesPromptVerdicts, TestANodeThatCannotSendAnswersAFateInTime, TestAPlainWriteThatWaitsBehindLossyLinksGetsItsVerdict.

**Found by** three of 110,000 fresh seeds. None was shown on real processes, and no answer was wrong.

- **Seed 5083403.** A leader loses both ways to one voter, and hears nothing from the other. It learns of its successor through a spare node, 223 ms after the election. One of its writes then has its verdict after 446 ms, where 400 are promised.
- **Seed 5089530.** A follower can hear, but not send. A `FATE` that it takes 6 ms later has no answer after 1.39 s, where `unknown` is due. The node asks twice at first, and then not again while it hears its leader. Why was not traced.
- **Seed 6002083.** In a group of one replica, a plain write waits for 1.4 s behind links that are cut, slow and lossy in turn. It then gets `unknown` just as its node hears the leader again. Why was not traced.

**Not fixed.** No fix was tried. The seeds show it at 1b9dac7c. Since the client's window changed the simulated load, two of them take another course and pass, which is no fix. They need stories in place of seeds.
