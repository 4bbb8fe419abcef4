# suspect-17. A watch of another slot hid the earlier copy of a transaction

**Found by** a model that tried suspected losses on real processes.

**How it showed.** The copy of a committed `ONCE` transaction got `EXECABORT` or `CROSSSLOT`, on a connection with a watch left from other work.

**Cause.** The watch had set the transaction's slot, and no ID was cancelled across slots.

**Fix.** The ID is cancelled in the group of the commands, under the rule of [entry 432](../432-one-rule-for-a-refused-copy.md).

**Test.** TestNoCopyOfACommittedWriteIsToldThatNoneHasRun. TestAReaderCancelsNoIDWithAnAbortedTransaction now expects `COPYREFUSED`, since its `EXECABORT` spoke of an ID that was still open.
