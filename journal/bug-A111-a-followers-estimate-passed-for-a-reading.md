# A111. A follower's estimate passed for a reading of group time, and a write took effect late

**How it showed.** All clocks were set back, so group time ran at half speed. One follower was cut off for 95 s, and its estimate ran 45 s ahead. A node without a replica heard that follower last.
It then forwarded two writes of one key, the first with an ID 60.1 s ahead, and the leader died. The first took effect after the second, in 4 rounds of 16.

**Who found it.** Someone who did not write the change, while trying to break [A101](bug-A101-an-estimate-hid-that-a-write-was-ahead.md)'s fix on real processes.

**Cause.** That fix took the time in any replica's status for a reading. A follower's is an estimate.

**Fix.** Only the leader's status counts, and the time that the node's own replica has applied. The first half is the finder's. Without the second, a follower's node would share no resends in an outage, as TestAWriteThatWaitedForAdmissionIsToldUnknownInTime showed.

**Cost.** A node asks the leader for its time a little more often. That was not measured. No format changes.

**Test.** TestAWriteThatWasAheadIsNotProposedAgainAfterNewsFromAFollowerThatIsCutOff fails without the fix.
