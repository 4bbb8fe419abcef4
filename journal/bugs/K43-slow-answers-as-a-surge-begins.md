# K43. Answers are slow in a surge's first second

**Expected to fail:** TestWritesAreServedOrRefusedInTimeAsASurgeBegins.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** Writes that met no election took up to 570 ms, or 1.8 s with large values, by an earlier build: see [journal 155](../155-where-the-bars-stand-now.md).

**Cause,** in the test's model. Until it sees an overload, each client may have twice its credit and three more requests at each node. With 200 clients and large values, that makes a queue of 537 ms, which a write joins after it has waited for its turn in the client.

**Not mended.** Two changes were tried in the model, where the slowest write takes 893 ms:

| Change | Result |
|---|---|
| A burst waits at most 300 ms for credit, as in an overload | 893 ms |
| A client never has more places than credit | 624 ms, which is still late. Those places are there to spare a fleet refusals below capacity, so they stay. |

**The test** has the logic of 200 clients, and modelled nodes that are offered ten times their capacity in values of 16 KiB. A write takes about 900 ms, where [the guarantees](../../docs/guarantees.md#how-soon) allow a burst about 500. On real processes, with four clients and two busy cores for the nodes, one run took 612 ms.
