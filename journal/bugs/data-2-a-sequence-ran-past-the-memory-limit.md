# data-2. A pipeline through the proxy ran past the memory limit

**Found by** a model that tested data and transactions.

**How it showed.** 3,000 pipelined `COPY`s of 1 MB, through the proxy, killed nodes whose limit for data was 384 MiB. Sent to a node, the same pipeline got `OOM`.

**Cause.** The proxy joins up to 1,024 writes into a sequence. The leader ended an entry only between writes, so one entry stored 1 GB before any stamp could say that the group was full.

**Fix.** The leader tests [its load](commands-1-a-small-transaction-took-gigabytes.md) before each part, and logs only the parts that fit.
A sequence could always end early, and its origin sends the rest again. Replicas of d0d74786 perform just the parts that are there, so this needs no level.
The leader also cuts a sequence wherever the replicas may stop it, where it used to give up and count the rest as free.

**Considered, and not built.** A rule by which each replica ends the sequence. That needs a level, and a second copy of the rule in the forecast.

**Old folders.** A folder in which d0d74786 has committed such a sequence holds that data. Its nodes need enough memory for it, or the cluster a restore.
The entry must keep its result, since a replica may have answered, and keys cannot share a value's memory. In two runs of the script against d0d74786, 256 copies committed, and those folders opened under the same limit.

**Ended** with [212](../212-no-client-below-level-10.md): no such leader can be in a cluster with today's nodes, so none of them is sent more than it can hold. What a stopped folder holds already is data, and all data must fit in memory.

**Cost.** A pipeline of large copies takes a round for each 16 MiB.

**Tests.** TestALeaderBoundsTheWorkThatItHasNotApplied in `internal/core/machine`.

Two oracles assumed that a leader logs every part: that of TestDecidedWritesDoWhatWholeOnesWould, and `performWhole` in the simulator. They now run, whole, the parts that were logged, and compare all that they did before.
