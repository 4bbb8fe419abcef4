# edge-8. The fetch of a large reply had a timeout of its own

**Found by** a model that tested the clients and the proxy. d0d74786 has it too.

**How it showed.** 1,200 buyers ran a script with a reply of 2 KB through the proxy, and two of three nodes froze. The slowest answer was `COMMITTED`, after 4.2 s. A library that resends after 3 s would have repeated that write.

**Cause.** A reply that is larger than its room is fetched by a second request. That had no date, so the proxy gave it a whole timeout.

**Fix.** A fetch gets what its write has left of the timeout and its eighth, and at least a sixteenth of the timeout. Only a write that itself ends in the last half of that eighth can so overrun it.
A wait for room does not count, or a client that reads slowly would lose its replies. It does count once a fetch of that connection has failed, so that failures do not take a timeout each.

**Result.** The slowest answer in three outages took 2.8 s, where three of five had taken 4.1 s or more. With no fault no reply was lost: in seven rounds of those buyers, in pipelines of up to 3,000 replies of 500 KB, or with a client that read nothing for 4 s.

**Cost.** A write that commits just before its timeout gets `COMMITTED` if its reply then takes over about 300 ms.

**Tests.** TestAFetchIsTimedFromItsCall fails without the date, and TestAReplyIsFetchedThoughItsWriteHasUsedAllItsTime without the sixteenth.
