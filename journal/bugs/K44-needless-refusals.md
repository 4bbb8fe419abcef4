# K44. Clients refuse calls that their group has room for

**Fixed** by [one window for each node](../220-one-window-for-each-node.md). Its four marked tests pass unchanged, and are ordinary ones now.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** In five ways, each with a true `not-applied`: on a network that adds over 300 ms ([journal 184](../184-refusals-do-not-choose-the-span.md)); with 200 clients at 70% of capacity; just after an outage; with 21,120 holds pending in a failover ([journal 197](../197-the-hottest-group-behind-a-slow-network.md)); and at a hot leader with hundreds of connections.

**Cause.** A client judges a group's room by delay and by its share of the credit. In the first case, it cannot tell a slow network from a full link. The others need not have that cause.

**Not mended.** Those entries say what was tried: more room for a new leader made verdicts late.

**The tests** show the first four cases, with the client's logic and modelled nodes. Each also runs without its trigger, and must then refuse nothing.
The model is milder than real nodes, so it need not have the same causes. Its 200 clients refuse 89 calls, and only after a stall of 400 ms, where four clients refuse none. Beside 21,120 holds it refuses 96 calls, at a round trip of 90 ms.

**No test shows the fifth,** since the model has no cost for a connection.
