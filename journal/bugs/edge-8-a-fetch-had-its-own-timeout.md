# edge-8. The fetch of a large reply had a timeout of its own

**Found by** a model that tested the clients and the proxy. d0d74786 has it too.

**How it showed.** 1,200 buyers ran a script with a reply of 2 KB through the proxy, and two of three nodes froze. The slowest answer was `COMMITTED`, after 4.2 s. A library that resends after 3 s would have repeated that write.

**Cause.** A reply that is larger than its room is fetched by a second request. That had no date, so the proxy gave it a whole timeout.

**Fix.** A fetch gets what its write has left of the timeout and its eighth, and at least a sixteenth of the timeout. Only a write that itself ends in the last half of that eighth can so overrun it.
A wait for room does not count, or a client that reads slowly would lose its replies. It does count once a fetch of that connection has failed, so that failures do not take a timeout each.

**Result.** The slowest answer in three outages took 2.8 s, where three of five had taken 4.1 s or more. With no fault no reply was lost: in seven rounds of those buyers, in pipelines of up to 3,000 replies of 500 KB, or with a client that read nothing for 4 s.

**That lost replies with no fault** (sight-4, found by a model that tested it). Eight clients pipelined 100 scripts with replies of 200 KB, and read after 3 s. Up to 373 of 800 got `COMMITTED`.
So a fetch now ends early only if its group is leaderless or cut off. If the group is just slow, it is made again with a whole timeout: TestAFetchThatTimesOutAtASlowGroupIsMadeAgain.

Four such runs then lost none, beside three of four that did without it. The outages still ended after 2.8 s at most.

**What is left.** At a slow group, a large reply can still come up to a timeout late. The alternative is to lose it.

**Tests.** TestAFetchIsTimedFromItsCall fails without the date, and TestAReplyIsFetchedThoughItsWriteHasUsedAllItsTime without the sixteenth.

**Expected to fail:** TestAFetchAtASlowGroupEndsWithinItsWritesTimeout. It hands the proxy the first try's report, and times the second at a mock node that answers nothing.
