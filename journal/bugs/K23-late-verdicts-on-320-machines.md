# K23. Verdicts were late on 320 machines

**Expected to fail:** TestVerdictsArePromptAtGatewaysOnASlowNetwork.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** Under the customer's load and faults, 889 of 39,710 sampled verdicts were late, by an earlier build: see [journal 182](../182-the-sale-on-320-machines.md). The clients' calls there took 29 to 158 ms, mostly outside the nodes.

**Cause.** Not found. Two are inferred in [journal 197](../197-the-hottest-group-behind-a-slow-network.md): that of [history-13](history-13-late-verdicts-with-many-holds-pending.md), and clients that hear of an election late.

**The test** has one group, and 20 Go clients whose round trips grow by 100 ms. The leader freezes as they send 20,000 holds, of which about 5,000 precede the election.
In three runs, 3,683 to 5,020 of those were late, the last after 501 to 534 ms. Without the delay none was, and the last came after 265 to 273 ms.
So a slow way to the clients is enough. That does not prove that it was the fleet's cause.

**Not mended,** and no fix was tried.
