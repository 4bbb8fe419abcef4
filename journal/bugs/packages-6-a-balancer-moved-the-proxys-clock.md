# packages-6. Behind a load balancer, the proxy's clock jumped

This also covers **packages-5**.

**Found by** a model that tested the client packages and the proxy.

**How it showed.** In planned restarts, the proxy said `UNKNOWN` after a few milliseconds (packages-5). With a frozen node and a killed proxy, old `DEL`s freed up to 24 of 32 sold seats.

**Cause.** The proxy uses the nodes' monotonic clocks to notice that its own has stood still, and kept them by address. When a balancer led the address to an older process, the proxy moved its clock on by the difference. That passed every deadline, and lengthened the leases on its other connections.

**Fix.** It keeps them by process. `INFO` now has Redis's `run_id`, and the greeting asks for it. A node of d0d74786 has none, so it is a witness only within one connection.

**Test.** TestOnlyTheSameProcessShowsThatAProxyHasStoodStill fails without the fix. Both finds' scripts pass.
