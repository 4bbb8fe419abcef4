# K43. Answers are slow in a surge's first second

**Open, and no test shows it.** It was not measured again, and it is not settled whether it exceeds what [the guarantees](../../docs/guarantees.md#how-soon) allow a burst.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** Writes that met no election took up to 570 ms, or 1.8 s with large values, by an earlier build: see [journal 155](../155-where-the-bars-stand-now.md).

**Cause.** Not traced.

**Not mended,** and nothing further was tried.
