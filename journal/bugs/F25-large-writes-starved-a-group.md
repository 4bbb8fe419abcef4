# F25. Large writes of other groups kept one out of the lane

**Found by** CI. TestLargeWritesOfOtherGroupsKeepNoGroupOutOfTheLane failed: one write waited for 5 s, on a lane that carries all in 2 s.

**Cause.** The fix of [history-6](history-6-a-burst-on-narrow-links.md) only favoured older writes, by a slightly longer queue. Room comes in lumps that are larger than that, and the groups that asked first took it.

**Fix.** Each shard remembers its oldest waiting write for each lane, and none of its writes that is over two election timeouts younger can pass that. Those of other shards still can. A leader's own large writes need several lanes, and are still only favoured by age.

**Test.** The same one, unchanged.
