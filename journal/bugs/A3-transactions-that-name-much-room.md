# A3. Transactions that read many keys delayed every verdict of their group

**How it showed.** A thousand connections each sent a transaction with an `MGET` of 1,000 seats, and the leader died. A hold that came after them had its verdict 2.5 s after the election, where 1 s was promised.

**Cause.** A transaction names room for its response, here 1 MiB, however small that turns out to be. An origin may have 12 MiB at the leader, so twelve of them go in a round.
Admission ignored the room and took thousands, and every later write of the group waited behind them. A sequence names room in the same way.

**Fix.** Admission takes no request that names room while those taken name 12 MiB. Such a request's connection is parked, and the writes of other connections pass it.
The room is not counted as work. That would have raised the rate that the group is thought to serve, and turned admission off for the next surge.

**What is left.** The transactions themselves still go twelve to a round, so the last of a thousand is late. That is [F7](F7-writes-that-wait-for-admission.md). The room of a `FATE` or a fetch is not counted, since questions never wait.

**Cost.** A `FAILFAST` transaction that waits for room for half a timeout is refused, where it was served late. Speed was not measured.

**Tests.** TestTransactionsThatNameMuchRoomDoNotDelayVerdicts and TestAWriteThatNamesNoRoomPassesThoseThatWaitForRoom fail without the fix. TestUnusedRoomDoesNotRaiseWhatIsTakenLater and TestAWriteThatWaitsForRoomHoldsUpOnlyItsOwnSource guard its rules.

**Checked** by a model that did not write the fix: its two stories fail with the bound lifted. Random offers, refusals and withdrawals broke no source's order, leaked no room, and left no queue ready without work (TestRandomRequestsLeaveNoRoomTaken).
Two faults were found and mended. A connection that waited for room put the whole queue into overload, so only 375 of another's 2,000 holds were taken (TestAWaitForRoomDoesNotShrinkTheBurstOfOthers).
And a hold stayed parked after the transaction before it had been refused (TestAWriteGoesOnOnceTheTransactionBeforeItIsRefused). Throughput on real processes was not measured.
