# G1. Clients that hung up made a group's wait permanent

**How it showed.** While a group waits, as after a power cut, a `REQ` gets no answer. The guide's retry loop hangs up after a second, and tries the next node.
Each node kept those sockets until its files ran out. It then accepted no peer and no operator, so the wait could not end. With enough files, memory ran out instead.

**Cause.** A connection ended only when every call had its reply, and nothing could take a request back from the core.

**Fix.** A node cannot tell a hang-up from a client that has closed its half and still reads. So it lists the connections whose input has ended, and gives them up, oldest first, only when it is short:
when a new client needs [a place](X1-out-of-open-files.md), or when they and the budget's bytes together exceed the budget. For memory, it spares those whose replies have moved within a second.
A reader that waits cannot come to the end of its input, so it asks the kernel whether the client has hung up. A connection whose socket the node has closed, as after a failed write, has ended too.

To give a connection up, the node closes the socket, begins no further call, and submits a `request.Withdrawal` for each group that it has used.
That follows the connection's requests through the node, and the tracker then ends all of them in one tick. So no later write takes effect in place of an earlier one on its slot.
They end as `unknown`, which nobody hears and no metric counts. One that was already forwarded may still commit, and the outcome table answers a retry as before.

A withdrawal moves the tracker's queue, which used to mean that the leader answers. It must not put off the resending of a lost forward, or a stream of hang-ups would keep a node from a group that serves.

The status page's lookup left its questions behind in the same way. The node withdraws those as soon as their asker has gone.

**Cost.** In a shortage, a client that has half closed or sent `QUIT` can lose its replies, and its writes may not be executed. `pending` no longer lists a withdrawn write.
Except on Linux, a hang-up behind input that the node is not reading is not noticed. Each request sets one bit more; that was not measured.

**Tests.** TestClientsThatHangUpDuringAnOutageDoNotMakeItPermanent, TestClientsThatHangUpDuringAnOutageDoNotExhaustMemory, TestClientsThatHaveHungUpKeepNoOperatorOut,
TestAWriteAtTheEndOfTheInputIsAnsweredAfterAWait, TestTheOldestEndedConnectionGivesUpItsPlaceAndRunsNothingMore, TestEndedConnectionsAreGivenUpWhenMemoryIsShort,
TestAWithdrawalEndsAllOfOneSourcesWritesAndNoOthers, TestWithdrawalsDoNotPutOffTheResendingOfALostForward, TestAQuestionThatNobodyWaitsForIsWithdrawn,
TestConnectionsThatAreGivenUpLeaveNothingBehindAndKeepTheirOrder, TestEndedConnectionsAreGivenUpWhenTheirInputFillsMemory, TestAConnectionThatBreaksWhileItsReaderWaitsHasEnded.

**Checked** by a model that did not write the fix: the report's case was run again, with 200 threads of `seats.py` and a limit of 1,024 files. Each node stayed below 350 files and 40 MiB, `status` answered, and the missing nodes rejoined.
Beside them, some 19,000 pipelines hung up, and none left its writes out of order. (That check holds only while a majority runs: with three nodes paused there were gaps, as `unknown` allows.) A run under the race detector showed no race.
A temporary change had the simulator withdraw connections at random. In 3,000 seeds, with 76,000 requests withdrawn, every check held, and so did a new one of order, which caught a planted partial withdrawal.
One gap was found and mended: a connection that broke while its reader waited was never given up. The first test and the test of lookups fail without the fix. The given tests differ only in parallel subtests, and the test backend only gained withdrawals.

**Checked** again, for the broken connection, by a model that did not write that: its test fails without the fix, and passes with the race detector.
