# 238. Tests that are not about time

**Problem.** A plain write is late after 400 ms, and a silent leader is replaced after 200. So any stall of the machine could fail a test that only compares replies ([200](200-tests-on-real-nodes-under-load.md)).

## How a test sets the lease

| Option | Verdict |
|---|---|
| A flag or a variable | A user could weaken a promise with it, and every command that a test starts would have to pass it on. |
| A build tag | The bound stays a constant, but most packages compile twice. |
| **The linker's `-X`** | Chosen. It costs one more link, and a release has no switch. |

The linker ignores a name that it does not know, so TestTheUntimedBuildBearsAStall pauses a node for 1.2 s with a plain write in its socket. It fails with the usual build.
The first version parsed a duration, which the test of the core's purity rightly refused.

## Which tests get it

The default could have been long, with an exception for tests of time. But a fault test that forgot the exception would pass while checking less. So a test asks, with `untimed(t)`.
It then gets a lease of 10 s, an election timeout of 2 s, and no suspicion for a minute. A third of these tests had the last two already, as `withoutElections`.

The candidates were the tests whose source names no fault, lease or election, and a model then read how each starts and treats its nodes. Tests that stop a node only at their end, such as TestDataCommands, keep the defaults.
No command, limit or assertion of these has changed:

TestACommandInTheGeneralFormWorksEverywhere, TestALargeReplyIsWholeAtEveryNode, TestAPlainWriteGetsRedissReplyAndREQAddsThePosition, TestAProxyKeepsTheOrderOfLargeWritesAndReadsInTurn,
TestAScriptRunsOnceForAnID, TestAScriptsErrorPassesForNoOther, TestATLSHelloIsNotTakenForCommands, TestATagsListingAndItsChangesHaveTheSameKeys, TestAnHTTPMethodIsNotTakenForACommand,
TestAnOpenNodeShowsNoPageToAnotherSite, TestAtAProxyALargeReadDoesNotSeeTheWriteAfterIt, TestCancelTellsWhetherASetWithGetHasWon, TestChangesEndsAtAnErrorThatCannotPass,
TestClientListShowsEachConnection, TestClientsOfAllLanguagesWorkTogether, TestGetAsJSONDoesNotAlterAValue, TestListingAndChangesAtANodeAndAProxy, TestLockAndRateLimitLibraries,
TestOneIDIsAppliedOnceInEachGroup, TestPoolsInEveryForm, TestPoolsInTheGoClient, TestProxyHasTLSAndUsersOnBothSides, TestProxyRepliesAsANodeDoes, TestProxyServesStockClients,
TestProxySplitsReadsOverSlots, TestPythonSendsAKeyAsTheBytesThatItRead, TestRepliesAreThoseOfRedis, TestStockClients, TestTheDashboardNamesMetricsAndLabelsThatExist,
TestTheExampleGatewayTellsABuyerWhoRetriesThatHerSeatsAreHers, TestTheGuidesPrograms, TestTheLongestTimesToLiveDoNotWrapRound, TestThePackagesTellWhoWonBehindTheOptionsOfARequest,
TestThePackagesUseTLSAndReportAWrongPassword, TestThePythonPackageIgnoresTheChoiceOfProtocol, TestTheStatusPageShowsTheBusiestTagAsText, TestTheVersionOfAnAbsentKeyFailsOnceItHasBeenWritten,
TestTransactionsOfStockClients, TestTransactionsReplyAsInRedis, TestWithTheGuidesSettingsRueidisAsksTheNodeThatItWasGiven.

These got `t.Parallel`, and none injects a fault: TestATLSHelloIsNotTakenForCommands, TestAnHTTPMethodIsNotTakenForACommand, TestAnOpenNodeShowsNoPageToAnotherSite, TestTheAdvisedCancelIsAboutTheSameKey,
TestTheAdvisedCancelIsAboutTheSameClusterWhateverTheKey, TestGetAsJSONDoesNotAlterAValue, TestSingleNodeForDevelopment, TestInitRefusesBadInput, TestVersionAndCompletion, TestUnsafeOrdersChangeNothing and TestALargeReplyIsWholeAtEveryNode.

## Changed tests

These await an independent check.

| Test | What was wrong | Now |
|---|---|---|
| TestRemovedNodeAnswersUntilItStops | It failed once, on two shared cores. Its last write came between the start of the node's stop and the close of the connection, and got the `NOTREADY` that [the protocol](../docs/protocol.md) promises there. It demanded a commit or a closed connection. | That one refusal ends the loop as a close does, but only if the node has logged its stop, and the count at another node must show that the write did not run. Any other reply still fails it. |
| `connect`, in the tests of `arrival` | The path of its socket was too long under a longer `TMPDIR`. | The socket has no path. No check has changed. |
