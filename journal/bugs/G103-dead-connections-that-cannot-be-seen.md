# G103. If it could not see that its connections were dead, the Go client waited 2 to 4 s

This is K39, and the rest of [G102](G102-all-connections-died-silently.md).

**How it showed.** In a test. All of a client's connections die silently, and `Options.Dial` hides their sockets. A write then has no verdict for seconds, though new connections work.
By reading, it is the same behind a proxy, on other systems than Linux, or if the one probe fails.

**Who found it.** The author of G102's fix.

**Cause.** The client probes only if TCP shows bytes that have not been acknowledged. Otherwise the nodes may all be frozen.

**What was tried.** G102's first fix probed without that sign. Then 600 clients all shook hands when frozen nodes woke, and their answers came up to 1.1 s later.

**Fix.** The client now probes unless it can see that the node's machine has acknowledged everything. So it probes with a `Dial` that hides the socket, outside Linux, and through forwarded ports.
The cost is that such clients each make one handshake in 2 s while all nodes are frozen.

A TCP proxy that the client does not know of acknowledges as a frozen node does. So the client probes then too, but only after six election timeouts. With the default, the write commits after about 1.3 s, which is within the timeouts of both the client and the proxy.
The cost is one handshake for each client if all nodes are frozen for over 1.2 s. From 2 s on, they opened all their connections anew anyway.

**Why not sooner.** Until it dials, the client sees exactly the same in both cases. So any wait that it spares frozen nodes, it also spends behind a proxy. G102's test demands a second without dials.

**Tests.** TestAWriteCommitsPromptlyThoughItsDeadConnectionsHideTheirSockets and TestAWriteCommitsThoughItsConnectionsDiedBehindATCPProxy fail without the fix.
The second had a limit of 1.5 s while it was expected to fail, which would leave a loaded machine too little. Its connections have no deadlines, so only a probe can pass it.
TestNodesThatAreAllFrozenGetNoFurtherConnection now counts the dials of the first 1.1 s, and not those until it wakes from its wait of 1 s.
