# A6. A transaction got COMMITTED in place of its reply, though nothing that it needed had failed

**How it showed.** On an ordinary connection, an `EXEC` with a reply larger than its room was pipelined behind a write to another group, which was down for the retention period.
The client read all the time, and never learned what its transaction had done. `FATE` and `CANCEL` lost their replies in the same way.

TestSoak once gave the same answer, to a `CANCEL` deep in a pipeline, whose ID was 14 s old by then and the retention 12 s. That test asks only about writes of the last three seconds,
so the pipeline had taken at least eleven. A `CANCEL` that had been answered early, and had waited for so long behind commands on other slots, is this bug.
The run left no trace that could prove it, and has not failed so again.

**Cause.** Responses were fetched in the order of the replies, and the fetching stopped at the first call that had not ended. Meanwhile the group forgot them.

**Fix.** A connection also fetches for the calls behind one that waits. The responses have the connection's 64 MiB besides its commands, since the commands that fill the account may all be waiting too.

**Cost.** A connection can hold that much while one of its commands waits. Speed was not measured.

**Tests.** TestATransactionBehindAWaitingCommandKeepsItsReply and TestAResponseIsFetchedBehindAWaitingCommandThoughTheAccountIsFull in `internal/server/api`.

**Checked** by a model that did not write the fix: the given test is unchanged, and fails without the fix. The random rounds of A1, in which groups and fetches stop and go on, found no wrong reply and no hang.
