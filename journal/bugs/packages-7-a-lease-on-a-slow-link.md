# packages-7. On a slow link from the proxy, a plain `DEL` outlived its lease

**Found by** a model that tested the client packages and the proxy.

**How it showed.** The way from the proxy to the nodes took 1.2 s, for 15 s. A client sent `DEL`s and hung up. They ran after another gateway had sold those seats, and freed 16 of 16.

**Cause.** A node reads a lease's end by the quickest of five samples of the proxy's clock, and takes that one to have come at once. After 10 s, all five had the delay, so every lease was that much longer.

**Fix.** The proxy times the same five samples. The node's error is at most the least of their round trips, so the proxy takes that off each lease. As between nodes, distance is allowed for, up to a quarter of the election timeout.
A write that waits for a connection to open loses the time that this has taken so far.

**Not chosen.** Stating the end on the node's clock is simpler, but needs a new form of the command, and both forms during an upgrade.

**Cost.** While every round trip takes over 450 ms at the default timeout, plain writes through the proxy are refused. `REQ` has no lease.

**Test.** TestAWriteDoesNotOutliveItsLeaseOnALinkThatIsAlwaysSlow fails without the fix.
