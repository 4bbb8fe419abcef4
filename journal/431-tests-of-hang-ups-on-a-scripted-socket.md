# 431. Tests of hang-ups, on a scripted socket

TestAHiddenHangUpEndsALeaseWithinItsBound failed in CI, for the third time. It had to guess when the reader had stopped, and a stall looks the same: a review planted one of 150 ms, and it failed 17 runs of 20.
Other tests of leases tried again until they passed. **One of them hid its own bug:** with the proxy's main probe held back again, TestASlowDiskEndsNoLeaseBehindALargeWriteAtAProxy still passed, after 65 s of tries.

## The replacement

They now run the real server under `synctest`, whose clock moves only when all goroutines wait. The socket is a model of TCP: two windows, a close that waits behind input, and a reset for a reply to a client that has closed.
`socket.Inspector` asks such a connection in the kernel's place. TestAScriptedSocketHasTheStatesOfARealOne takes both through the same states, without times.

An injected `arrival.Now` was not needed. The bubble's clock begins in 2000, so a test first sleeps until it is ahead of the process's.

| Test | Was | Is | Fails if |
|---|---|---|---|
| TestAHiddenHangUpEndsALeaseWithinItsBound | One close, at a guessed moment | The same 400 ms, 32 MiB and load. A stall of 150 or 380 ms at each of the reader's reads. The lease must end 400 ms after the last input that flowed. | a full window is taken to hide nothing, or the reader does not look ahead |
| TestAReaderThatWaitsStillSeesItsClient, TestAWriteWaitsInAQueueThoughItsClientHasFilledTheWindow | Five tries, and more after stalls | One | the reader does not look ahead |
| TestABusyReaderLooksForItsClientAfterEachBatch | Tries for a minute | One, in which no reply can show the client | the same |
| TestUnreadRepliesHideNoHalfCloseFromAReaderThatLooksAhead | Its second half tried for a minute | The first half stays. TestUnreadRepliesEndTheLeaseOnlyOfAClientThatHalfCloses has both, once. | either |
| TestASlowDiskEndsNoLeaseBehindALargeWriteAtAProxy | Real processes, tried until one passed | The proxy's relay, engine and leases, and a node's server, over pipes. The same 1 MiB and 800 ms, once. | a probe waits for credit, as in [steady-1](bugs/steady-1-a-probe-waited-for-credit.md) |

Each failure in the last column was seen. The last test does not fail if only the main probe waits, since the probes for outages then show the group.

**What is lost.** The model is not polled by the loops, and the last test has no real disk or origin. The tests on real sockets that remain assert only that leases end, which no stall can fail.
