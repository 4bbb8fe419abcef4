# K43. Answers are slow in a surge's first second

**Expected to fail:** TestWritesAreServedOrRefusedInTimeAsASurgeBegins.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** Writes that met no election took up to 570 ms, or 1.8 s with large values, by an earlier build: see [journal 155](../155-where-the-bars-stand-now.md).

**Cause.** Not traced.

**Not mended,** and nothing further was tried.

**The test** has the logic of 200 clients, and modelled nodes that are offered ten times their capacity in values of 16 KiB. A write takes about 900 ms, where [the guarantees](../../docs/guarantees.md#how-soon) allow a burst about 500. Real processes were not measured again.
