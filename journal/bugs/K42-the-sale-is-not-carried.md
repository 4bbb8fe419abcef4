# K42. The customer's sale is not carried in full

**Expected to fail:** TestAHotGroupLeavesALeaderWhoseLinkToTheGatewaysIsFull.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** 1.1% of the requests were refused on 15 servers ([journal 198](../198-the-last-sale-on-fifteen.md)), and 5.5% on 320 with an earlier build ([journal 182](../182-the-sale-on-320-machines.md)). On one machine, a run failed 173,339 requests with no election ([journal 204](../204-the-final-figures.md)).

**Cause.** On the 15 servers, a weak machine led the hottest group. Nothing moves a group off a leader whose requests wait before they reach it. See also [K44](K44-needless-refusals.md). The cause on one machine is unknown.

**The test** shows only that first cause. It offers 10,000 holds a second, and narrows the leader's link to its clients to 3 MB a second. After 8 s, 35% were still refused, in three runs of three. With a follower's link narrowed, none was.
The whole sale takes a fleet, and `verdict accept`.

**Not mended,** and no fix was tried.
