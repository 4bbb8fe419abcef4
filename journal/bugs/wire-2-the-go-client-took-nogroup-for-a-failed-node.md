# wire-2. The Go client took NOGROUP for a failed node

**Found by** a model that tested the clients and connectors, and as ledger8-1 by another.

**How it showed.** A read of a consumer group that did not exist hung for the whole timeout.

**Cause.** The client listed the commands' errors, and blamed the node for any other.

**Fix.** It lists the nodes' errors. The other packages did so already.

**Cost.** None.

**Test.** The `XPENDING` line of the table of conformance.
