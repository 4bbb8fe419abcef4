# A111. A follower's estimate passed for a reading of group time, and a write took effect late

**How it showed.** All clocks were set back, so group time ran at half speed. One follower was cut off for 95 s, and its estimate ran 45 s ahead. A node without a replica heard that follower last.
It then forwarded two writes of one key, the first with an ID 60.1 s ahead, and the leader died. The first took effect after the second, in 4 rounds of 16.

**Who found it.** A model that did not write the change, while trying to break [A101](A101-an-estimate-hid-that-a-write-was-ahead.md)'s fix on real processes.

**Cause.** That fix took the time in any replica's status for a reading. A follower's is an estimate.

**Fix.** Only the leader's status counts, and the time that the node's own replica has applied. The first half is the finder's. Without the second, a follower's node would share no resends in an outage, as TestAWriteThatWaitedForAdmissionIsToldUnknownInTime showed.

**Cost.** A node asks the leader for its time a little more often. That was not measured. No format changes.

**Test.** TestAWriteThatWasAheadIsNotProposedAgainAfterNewsFromAFollowerThatIsCutOff fails without the fix.

**Tested** by a model that did not write the fix: on real processes the first case gave `IDAHEAD` in 16 rounds of 16. On overloaded cores, where most rounds ended in `unknown`, it went wrong in 3 of 24 before the fix, and in none of 24 with it.
177,000 pipelined calls with IDs around the limit, under 29 faults of leaders, showed no false `IDAHEAD` and no wrong order.
In the simulator, nodes with and without a replica shared as many resends in an outage as before, and their last verdicts came at the same times, also after 70 s without requests. A real node without a replica forwarded about as many bytes as before. An outage of over a minute was not tried.
But a leader's status holds an estimate too. After news from a leader that had been paused for 93 s and deposed, the first write took effect after the second in 7 runs of 7; in 5 of 5 it did not if that leader had stepped down first.
With an ID only 60.04 s ahead, it did so even then, in 1 run of 6. By reading, that is because the present leader's estimate runs at full speed between its entries.
