# K42. The customer's sale is not carried in full

**Expected to fail:** TestAHotGroupLeavesALeaderWhoseLinkToTheGatewaysIsFull, on a starved machine.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** 1.1% of the requests were refused on 15 servers ([journal 198](../198-the-last-sale-on-fifteen.md)), and 5.5% on 320 with an earlier build ([journal 182](../182-the-sale-on-320-machines.md)). On one machine, a run failed 173,339 requests with no election ([journal 204](../204-the-final-figures.md)).

**Cause.** On the 15 servers, a weak machine led the hottest group. Nothing moves a group off a leader whose requests wait before they reach it. See also [K44](K44-needless-refusals.md). The cause on one machine is unknown.

**The test** shows only that first cause. It offers 10,000 holds a second, and narrows the leader's link to its clients to 3 MB a second. After 8 s, 35% were still refused, in three runs of three. With a follower's link narrowed, none was.
The whole sale takes a fleet, and `verdict accept`.

**The fix** of that cause is in [journal 312](../312-a-hot-group-leaves-a-narrow-link.md). The test then passed six runs of six. With five at once beside busy loops, it passed 5 of 20, failed 5, and found the machine too busy in 10. So it keeps its mark, and TestAGroupIsHandedOverIfItsGatewaysWaitOnTheWay checks the handover alone.

With 470 clients, 0.8 to 2.1% is still refused: see [journal 417](../417-the-last-runs-on-machines.md).
