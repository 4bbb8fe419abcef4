# X7. A node hung or died with the reader of its log

**How it showed.** Under systemd or Docker, standard error is a socket or a pipe. If its reader stalled, the node's next line blocked the loop: writes got no verdict, while `/healthz` gave 200.
If the reader went away, the next line killed the node with SIGPIPE.

**Cause.** The loop wrote its lines to standard error itself.

**Fix.** `serve` ignores SIGPIPE. Lines go through a queue of 4,096, which drops them when it is full, and later logs how many. The error with which a node exits goes the same way, and is waited for one second.
An ordinary file goes through the queue too, since its disk can stall. So that a crash does not lose the last lines, the node waits for each line while the queue is otherwise empty: for 1 ms, or 50 ms if it is such a file.

**Cost.** Lines are lost while the reader stalls. A crash loses those that are still queued. When a stall begins, the node pauses once for that wait.
A crash's own trace can still block if nobody reads it.

**Tests.** TestANodeOutlivesTheReaderOfItsLog, TestAStalledReaderCostsLinesAndIsToldHowMany, TestAFileOnAStalledDiskBlocksNobody, TestALineIsWrittenBeforeLoggingReturns.

**Checked** by a model that did not write the fix: the given test is unchanged, and fails without the fix. A log file whose writes block still stopped whoever logged, which is now mended.
That was shown by holding the file's lock, and not on a real disk that stalls.

**Checked** again, for the log file, by a model that did not write that: TestAFileOnAStalledDiskBlocksNobody fails if the wait has no end, and the tests pass with the race detector.
