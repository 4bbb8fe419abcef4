# K23. Verdicts were late on 320 machines

**Open, and no test shows it.** It took a fleet, and that run was not repeated.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** Under the customer's load and faults, 889 of 39,710 sampled verdicts were late, by an earlier build: see [journal 182](../182-the-sale-on-320-machines.md).

**Cause.** Not found. Two are inferred in [journal 197](../197-the-hottest-group-behind-a-slow-network.md): that of [history-13](history-13-late-verdicts-with-many-holds-pending.md), and clients that hear of an election late.

**Not mended,** and nothing further was tried.
