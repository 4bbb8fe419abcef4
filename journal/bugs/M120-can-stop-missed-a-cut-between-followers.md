# M120. `can-stop` said yes for a leader whose followers could not reach each other

**How it showed.** The link between a group's two followers was down, and the group served. `can-stop` said yes for its leader. After the stop, the group had no leader.

**Who found it.** A testing model, on real processes.

**Cause.** It counted the voters that the leader finds healthy. An election also needs one of them to reach a majority.

**Fix.** For a leader, it asks for one remaining voter that is linked with a majority. Two nodes are not linked if either finds the other silent.

**Cost.** A false suspicion that shows in both of its surveys makes it say no. No format changes.

**Test.** TestALeaderMayStopOnlyIfAMajorityOfTheRestCanElect fails without the fix. In the first case it now says no, and without the cut it says yes (one run each).

**Tested** by a model that did not write the fix: on real processes, it said no in the first case, and yes without the cut. It never said no in 178 steps of the manual's rolling restart: idle, under load, with TLS, and with machines that dropped packets for up to 8 s. With random links cut among the followers of five voters, all 40 answers (8 of them no) matched what the stop then did. Links that fail in one direction were only read.
