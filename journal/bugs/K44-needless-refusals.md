# K44. Clients refuse calls that their group has room for

**Expected to fail:** TestNothingIsRefusedBelowCapacityOnANetworkThatHasBecomeSlow.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** In five ways, each with a true `not-applied`: on a network that adds over 300 ms ([journal 184](../184-refusals-do-not-choose-the-span.md)); with 200 clients at 70% of capacity; just after an outage; with 21,120 holds pending in a failover ([journal 197](../197-the-hottest-group-behind-a-slow-network.md)); and at a hot leader with hundreds of connections.

**Cause.** A client judges a group's room by delay and by its share of the credit. In the first case, it cannot tell a slow network from a full link. The others need not have that cause.

**Not mended.** Those entries say what was tried: more room for a new leader made verdicts late.

**The test** shows only the first case, with the client's logic and modelled nodes at half their capacity. **No test shows the other four.**
