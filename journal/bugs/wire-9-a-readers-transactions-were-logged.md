# wire-9. A reader's transactions were logged, and stopped every hold

**How it showed.** A user with the role `reader` read a hash of half a megabyte in transactions. After 868 of them, every hold in the cluster was refused for lack of room for outcomes. It could also use up an ID.

**Who found it.** A model that tested the clients, on real processes.

**Cause.** A transaction with a read of a collection counted as a write. It went through the log with no check of the role, and its reply was stored.

**Fix.** A transaction without writes or watches is one joined read, for every role. No other `EXEC` is taken from a reader. A joined read stops after 1 MiB, which suits a proxy's pipeline but not a transaction. So a transaction's begins with a query that no command gives, and from level 12 on that raises the limit to 4 MiB.

**Not chosen.** A new command of level 12 would be plainer. We wrongly took a proxy not to know the level.

**Cost.** Until `finalize`, such a transaction [is still logged](cart10-4-a-read-only-transaction-was-refused.md), so the bug stays until then. A reader cannot send one of over 16,381 reads.

**Tests.** TestATransactionThatOnlyReadsIsNotLogged fails without the fix. The model's script made 1,500 reads, and no hold was refused.

**Expected to fail:** TestBeforeFinalizeAReadersTransactionIsNotLogged
