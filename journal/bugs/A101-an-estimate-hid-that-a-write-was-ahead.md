# A101. An estimate of group time hid that a write had been ahead, and it took effect late

**How it showed.** In the simulator, a node without a replica forwards two writes of one key. The first ID is just over a minute ahead. Both pass through the log, and the leader is lost with its answers.
The first write was proposed again, and took effect after the second. That is [A19](A19-a-write-that-was-ahead-took-effect-late.md), in two cases that were recorded as limits:

- All clocks were set back 90 s before, so group time ran at half speed, and the node's estimate was too high.
- The node had yet to hear of group time, and its machine slept for a minute ([A30](A30-a-pause-hid-that-a-write-was-ahead.md)).

**Who found it.** A model that did not write the change, in a review of the limits that mended bugs had left.

**Cause.** The log had the write's trace. But the origin asks for traces only if it takes an ID to have been ahead, and it judged that by its estimate and its monotonic clock.

**Fix.** It also asks if the ID was over a minute ahead of every reading of group time that it had when it sent the write. Group time never falls, so that needs no clock.
Asking decides nothing by itself: the rule for calling an untraced write ahead is unchanged. What that leaves is [A102](A102-a-write-far-ahead-takes-effect-late.md).

**Cost.** If a node has had no reading for a minute and holds a write at an election, it asks before it forwards again. That is common at a node without a replica whose clients make their own IDs, and costs up to a round trip.
`FAILFAST` writes do not cause it. No format changes. In the simulator, the time from the election to the last verdict at such a node was as follows, in one run each:

| Latency | Writes | Never had a reading: before | After | Had one 70 s ago: before | After |
|--:|--:|--:|--:|--:|--:|
| 1 ms | 100 | 5 ms | 8 ms | 6 ms | 7 ms |
| 1 ms | 20,000 | 21 ms | 23 ms | 31 ms | 37 ms |
| 16 ms | 100 | 61 ms | 88 ms | 66 ms | 87 ms |
| 16 ms | 20,000 | 371 ms | 393 ms | 473 ms | 442 ms |

The node had one core. With a recent reading nothing changed; the last row then took 406 ms. Times over 400 ms are late, and belong to [F7](F7-writes-that-wait-for-admission.md).

**Tests.** TestAWriteThatWasAheadIsNotProposedAgainWhileGroupTimeRunsSlow and TestAWriteThatWasAheadIsNotProposedAgainAfterItsOriginHasSlept fail without the fix. Neither case was run on real processes.

**Tested** by a model that did not write the fix: on real processes whose clocks could be shifted, both cases gave the wrong order before the fix, and `IDAHEAD` with it, in one run each. A valid ID that was lost committed in both.
257,000 pipelined calls with IDs around the limit, under 50 faults of leaders, showed no false `IDAHEAD` and no wrong order. The cost in time was not measured again.
But a follower's status holds its estimate, and that counted as a reading. After news from a follower that had been cut off for 95 s at half speed, the first write took effect after the second in 4 rounds of 16.
