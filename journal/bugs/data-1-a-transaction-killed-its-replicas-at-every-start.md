# data-1. One committed transaction killed its group's replicas at every start

**Found by** a model that tested data and transactions.

**How it showed.** `WATCH` of an absent key, then a transaction of 3,000 `SETRANGE`s on 1 MB. Nodes with 1.5 GiB died while they applied it, and again after each restart.

**Cause.** That of [commands-1](commands-1-a-small-transaction-took-gigabytes.md), and a second mistake. The leader's forecast took every watch of an absent key to have failed, so it logged the transaction without running it.

**Fix.**

- From level 10, every replica stops a write at the limit on work.
- Below it, replicas of d0d74786 would not. So the leader runs each write within the limit, and logs the error as a decided write, which they understand. If the group is short of room for outcomes, it logs a cancellation.
  It judges watches by its applied state. A transaction that could pass the limit waits until all earlier writes are applied, so that this is no guess. A leader of d0d74786 is still exposed.
- An entry that is already in a log keeps its result, since some replica may have answered. Once such a write is past the limit, it lets go of each value that it overwrites.
  The feed then restarts, and its readers get `TRIMMED`.

**Not mended.** An old entry that really stores more than a node has, such as a thousand `COPY`s of 1 MB to different keys, still needs that memory. See [data-2](data-2-a-sequence-ran-past-the-memory-limit.md).

**Cost.** Until `finalize`, a transaction with over 15 commands in the general form, or over 500 changes of deadlines, waits for one more round.

**Tests.** TestBeforeFinalizeALeaderKeepsTooMuchWorkOutOfTheLog and TestAnOldEntryPastTheLimitKeepsItsResultInLittleMemory in `internal/core/machine`.
