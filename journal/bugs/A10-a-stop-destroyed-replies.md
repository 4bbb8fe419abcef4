# A10. A clean stop destroyed the replies to writes that it had executed

**How it showed.** A node was stopped while a client was over 500 ms behind in reading, and that client then sent one more command. The connection was
reset, and 76 of 100 replies were lost. A stock client sends such writes again.

**Cause.** The node closed the socket 500 ms after the kernel had taken the last reply, whether or not the client had it. Input to a closed socket makes the kernel
drop what it has not sent. `QUIT` and a protocol error end in the same code.

**Fix.** The node goes on discarding input while the kernel holds replies that the client has not acknowledged. It gives up when the client has taken none of them
for five seconds. A stop still ends after five seconds in all. The kernel is asked with `SIOCOUTQ` on Linux and `SO_NWRITE` on macOS; the second has only been compiled.

**Cost.** A client that does not read can make a stop take its full five seconds, where it took half of one.

**Tests.** TestAStopLosesNoReplyOfAClientThatIsASecondLate in `internal/server/api`.

**Checked** by a model that did not write the fix: the given test is unchanged, fails without the fix, and also passes over TLS.
