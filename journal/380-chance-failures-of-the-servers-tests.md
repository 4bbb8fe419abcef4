# 380. Chance failures of the server's tests

**Problem.** CI failed on TestAHiddenHangUpEndsALeaseWithinItsBound: "the lease of a client that has hung up is still renewed". That could have been a late write.

**Method.** Eight copies of the tests of hang-ups ran on five cores, with the race detector. In 37 runs that test failed 4 times, and its neighbour hung twice. A trace recorded the socket's state whenever the client counted as seen.
Then the packages ran many at a time, and each process was stopped for 50 to 500 ms, about once a second or every few seconds.

## One bug

The neighbour had found that [shut-1](bugs/shut-1-a-shut-window-hid-a-hang-up.md) was only half mended. A window can be shut with any number of bytes unread. The node now asks for the window.

## Five premises

| Test | What it took for granted | Now | Failed before | After |
|---|---|---|--:|--:|
| TestAHiddenHangUpEndsALeaseWithinItsBound | That a node within 4 MiB of its limit had stopped reading ahead. It took up to three more steps, which opened the window, so the client was last seen 13 to 51 ms after its close. | It closes once the reader sleeps, has no room for a step, and the window is 0. | 4 of 37 | 0 of 198 |
| TestScriptsBehindACancelledOneAreCaught | That a script which is sent after an election is dated after it. Input that is read late counts from the read before. | That read follows the election. | 12 of 4,000 | 0 of 2,000 |
| TestARecoveryKeepsALogThatWasSetAside, and all that use `lostGroup` | That a leader has resigned as soon as its voters have stopped. `recover` found every group healthy. | They wait until it has. | 10 of 23 | 0 of 18 |
| TestUnreadRepliesHideNoHalfCloseFromAReaderThatLooksAhead | That the reader runs during the test's sleep. | The 800 ms count only time in which the process ran. | 2 of 104 | 0 of 138 |
| TestAReaderThatWaitsStillSeesItsClient | That one of five tries has no stall. | A try in which the process stood still for 100 ms is not one of the five. | 3 of 104 | 0 of 138 |

No assertion or limit has changed. The other tests in the file of the last two share their helpers. TestAHangUpBehindFlowingInputEndsALeaseOnceThatIsRead now also waits until the last input has been read, as its name says; that case was only argued.

## One whose cause is not proved

TestOfTwoRecoveriesAtOnceAtMostOneRuns failed once, with the race detector on shared cores. Both requests were refused, since their sender's clock seemed 1.97 s slow. In 24 other requests, the way from the date to the node took 1 to 139 ms.
Sender and nodes are one process, so either that stood still for 2 s or the machine's clock jumped. The refusal is right then, and says to try again. The helper `operate` now does so once, for that refusal only. The test of the clocks does not use it.

**A wrong guess.** We took the first failure for shut-1 again. In all four traces the window was shut at the end, and the lease ended. The renewals came while input still flowed.

**What remains.** A hang-up behind input that flows is seen only when that input ends or stops. And a stall of the reader's core alone, of about 250 ms at the wrong moment, could still fail the fourth test.
