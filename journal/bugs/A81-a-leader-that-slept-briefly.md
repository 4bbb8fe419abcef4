# A81. A leader that had slept briefly made a `not-applied` wrong

**How it showed.** The machines of a leader and of a node without a replica slept for 40 s, and woke cut off. An ID that had committed expired meanwhile.
That node said `not-applied` to a `FAILFAST` write with the ID, where the majority said `EXPIRED`, in 4 runs of 10. All wall clocks were right.

**Who found it.** A testing model, while trying to break [A60](A60-old-news-of-group-time.md)'s fix, on real processes whose monotonic clock could be stopped.

**Cause.** A leader withheld its echo only if its lag was over a quarter of the retention period. Below that, the other node took the leader's old time for current, and its own clock for fast. A refusal allows for only half an election timeout.

**Fix.** A leader echoes nothing while its lag is over half an election timeout. That is also the lag at which it asks its followers.

**Cost.** After a smaller jump of a leader's clock than before, others can wait for their echo until it has asked its followers. No format changes.

**Limits.** After this fix, a refusal allowed for the larger of half an election timeout and the node's own lag, not for their sum. So a leader's lag of under half a timeout could still count if its reply also waited, for an ID that expired within that half timeout. Since [A91](A91-two-lags-added-up.md), it allows for the sum.

**Test.** TestALeaderWhoseMachineSleptBrieflyMakesNoNotAppliedWrong fails without the fix. The testing model's script gave `unknown` in 4 runs of 4; it depends on a race, so that alone shows little.
A story in which a follower had slept too, of five replicas, gave `unknown` in 20 timings with the fix.

**Tested** by a model that did not write the fix, on real processes whose monotonic clock could be stopped: the first case gave `unknown` in 5 runs of 5, and in one where a follower had slept too.
**The limit above was real.** With a timeout of 1 s, a leader slept for 0.3 to 0.4 s, and its echo waited for over 0.5 s at a paused node. That node then said `not-applied` of unused IDs that had expired up to 0.1 s before, in 6 runs of 7. With only the sleep or only the wait it did not, nor in 4 runs of a build that allows for the sum. That is mended by A91.
