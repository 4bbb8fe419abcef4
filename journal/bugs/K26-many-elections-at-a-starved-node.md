# K26. Verdicts are late if a hundred groups elect at a starved node

**Open, and no test shows it.** The simulator charges no processor time for an election. [K25](K25-an-election-among-starved-voters.md)'s test shows what such stalls do, but not that elections cause them.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** A hundred or more groups of a node changed leaders at once, while it had under half a core: see [journal 176](../176-what-leaderless-groups-send.md).

**Cause.** The node with the newest logs wins most groups. That work makes it silent for 100 to 300 ms, and it is replaced.

**Not mended,** and nothing further was tried.
