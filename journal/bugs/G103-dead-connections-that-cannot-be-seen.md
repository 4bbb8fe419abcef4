# G103. If it cannot see that its connections are dead, the Go client still waits 2 to 4 s

**Expected to fail:** TestAWriteCommitsPromptlyThoughItsConnectionsDiedBehindATCPProxy.

Open behind a TCP proxy at the advertised addresses, and mended elsewhere. It is the rest of [G102](G102-all-connections-died-silently.md).

**How it showed.** In a test. All of a client's connections die silently, and `Options.Dial` hides their sockets. A write then has no verdict for seconds, though new connections work.
By reading, it is the same behind a proxy, on other systems than Linux, or if the one probe fails.

**Who found it.** The author of G102's fix.

**Cause.** The client probes only if TCP shows bytes that have not been acknowledged. Otherwise the nodes may all be frozen.

**What was tried.** G102's first fix probed without that sign. Then 600 clients all shook hands when frozen nodes woke, and their answers came up to 1.1 s later.

**Fix, in part.** The client now probes unless it can see that the node's machine has acknowledged everything. So it probes with a `Dial` that hides the socket, outside Linux, and through forwarded ports.
The cost is that such clients each make one handshake in 2 s while all nodes are frozen.

**What stays.** A TCP proxy that the client does not know of acknowledges as a frozen node does. Probing then too would bring back those handshakes for every client.

**Tests.** TestAWriteCommitsPromptlyThoughItsDeadConnectionsHideTheirSockets fails without the fix. The marked test shows the rest.
