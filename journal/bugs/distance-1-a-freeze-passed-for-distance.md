# distance-1. A leader's freeze passed for distance, and late writes ran

**Found by** TestALatePlainWriteDoesNotOutliveAFreeze, once, in a run of CI. It then passed 160 runs.

**How it showed.** With an election timeout of 5 s, a leader was frozen for 800 ms in a cluster that was a second or two old. Writes that its follower had forwarded were refused. Those that waited behind a read ran, though half of their clients had left.

**Cause.** A lease allows two round trips for distance. Until pings have timed a link, the last renewal's time stands in, up to a quarter of the election timeout. That renewal had waited through the freeze, so it excused itself.
The failed run's link was not traced. But with the pings' times left out, eight runs of eight failed for the same commands.
At the default timeout this adds at most 100 ms to a lease. The rule is older than 1b9dac7c.

**Fix.** Until a link has been timed four times, the previous reading of the leader's clock bounds the round trip too, though not below 50 ms. So nothing changes at the default timeout, and the simulator's digest is the same. With the pings left out, 24 runs of 24 now pass.

**The cost.** Under a long timeout, if such a link suddenly takes over 400 ms, plain writes are refused for up to 10 s.

**What remained,** until [entry 430](../430-late-writes-by-evidence.md) replaced this rule. The fix was partial, as [a second model](../416-a-check-of-the-last-changed-tests.md) found by reading. The allowance can still reach half an election timeout:

- if the node has no reading from this term and the last 10 s;
- if the thawed leader answers a run of renewals before anything else. The first that is young enough then becomes the reading, before the gap is judged. Judging the gap first should end that.

A node that shares no group with the leader never times that link, so all this applies to it for good.

**Test.** TestAFrozenLeaderDoesNotPassForADistantOneOnALinkThatIsNotYetTimed
