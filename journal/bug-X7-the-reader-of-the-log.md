# X7. A node hung or died with the reader of its log

**How it showed.** Under systemd or Docker, standard error is a socket or a pipe. If its reader stalled, the node's next line blocked the loop: writes got no verdict, while `/healthz` gave 200.
If the reader went away, the next line killed the node with SIGPIPE.

**Cause.** The loop wrote its lines to standard error itself.

**Fix.** `serve` ignores SIGPIPE. Lines go through a queue of 4,096, which drops them when it is full, and later logs how many. The error with which a node exits goes the same way, and is waited for one second.
An ordinary file is still written at once, so that a crash loses none of its lines.

**Cost.** Lines are lost while the reader stalls. With a pipe or a socket, a crash can lose the last lines before its trace.
A log that is an ordinary file on a stalled disk can still block the node, and so can a crash's own trace if nobody reads it.

**Tests.** TestANodeOutlivesTheReaderOfItsLog, TestAStalledReaderCostsLinesAndIsToldHowMany.
