# meter-2. One client that watched free seats made other clients' scripts wait for seconds

**Found by** a model that tried to break the fix of [data-3](data-3-unforeseen-work-counted-as-free.md), which had caused it.

**How it showed.** While one client looped over `WATCH` of an absent key and `EXEC`, another's 20,000 scripts a second waited 3 to 5 s. With d0d74786 they waited 0.01 s.

**Cause.** The forecast gave up at every such watch, and at every test of a negative version. After that fix, an unsure forecast takes only 16 scripts a round.
The fall in throughput had been measured, from 59,000 to 14,000 a second, and wrongly accepted as a cost of rare traffic.

**Fix.** The applied state's answer is exact unless an unapplied entry can change it. So the forecast gives up only then:

- for a watch, if such an entry changes the key, or the watch is unknown, or may be forgotten by then for its age or for the number of later watches;
- for a negative version, if such an entry changes a key in the same one of the 4,096 buckets.

In five runs, the median wait was 0.01 s in four and 0.15 s in one, and the longest 0.08 to 0.71 s, against 0.02 s for d0d74786.
A script that tests a negative version now runs 98,000 to 108,000 times a second, against 51,000 to 64,000, in three alternating runs on four cores. Its replicas no longer run it again.

**Cost.** 16 bytes for each watched absent key.

**Tests.** TestTakingAFreeSeatHoldsUpNoScripts and TestAForecastOfAbsentKeysIsNeverWrong in `internal/core/machine`. The second fails if any one of the four conditions is taken out.
