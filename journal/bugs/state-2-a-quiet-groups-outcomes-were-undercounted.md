# state-2. A quiet group's outcomes took ten times what was counted

**Found by** a model that tested the core. d0d74786 has it too.

**How it showed.** With `--retention 24h` and one write a second in each of 64 groups, a node of 768 MiB died after five hours' worth of writes, at 50 of its 133 MiB.

**Cause.** Outcomes are kept in a bucket for each second and group, and only their rows were counted. The tester measured 430 bytes for a bucket with one row.

**Fix.** Each bucket counts as 400 bytes. Such a node now says `no-room`.

**Test.** TestTheOutcomesOfAQuietGroupCountWithTheirBuckets.
