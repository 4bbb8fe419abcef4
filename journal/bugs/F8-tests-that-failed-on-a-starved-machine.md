# F8. Four tests failed on a starved machine

**How it showed.** `go test ./...` runs the tests on real processes beside the simulator. With the machine overloaded, TestRepliesAreThoseOfRedis and TestTransactionsReplyAsInRedis had a read `REFUSED`.
TestAClusterWhoseLinksHaveOutgrownItsElectionTimeoutCanBeBroughtBack had its 50 ms refused, since a round trip over loopback took 140 ms. TestAnElectionTimeoutMustSuitEveryLink measured one link twice, with over a tenth between the results.

**Cause.** The system was right each time: a starved node is suspected, a read may be refused in an election, and a starved node's round trips are long. The tests took a quiet machine for granted.

**Fix.** The two tests of replies are not about faults, and now run with an election timeout of 2 s and no suspicion. The two that measure round trips are unchanged, but run alone, from `.ci/large`.

**Cost.** Those two no longer run in `go test ./...`, nor under the race detector.

**Tests.** The four above. Their commands, limits and assertions are the same.

**Checked** by a model that did not write the change: the diff touches no command, limit or assertion, `.ci/large` finds the two that moved, and all four pass on a loaded machine. No break was planted.
