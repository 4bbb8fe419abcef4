# java-1. A large write from the Java example had no timeout

**Found by** a model that read the clients, as a lead. The test then showed it.

**How it showed.** If the proxy was frozen and a command did not fit into the sockets' buffers, the call never returned.

**Cause.** Java's timeout on a socket covers only reads.

**Fix.** The example closes the socket if a write takes longer than the timeout. The outcome is then `Unknown`, with its ID.

**Test.** TestALargeWriteFromJavaEndsThoughTheProxyReadsNothing.
