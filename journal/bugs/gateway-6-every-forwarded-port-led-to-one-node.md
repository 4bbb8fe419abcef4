# gateway-6. Behind forwarded ports, the client never left a node that was cut off

**Who found it.** A model that tested the clients and the proxy.

**How it showed.** A proxy had a forwarded port for each of three nodes, and no way to their advertised addresses. The first was cut off from its peers. For 30 s every command got `NOTAPPLIED` or `REFUSED`.

**Cause.** Each node's connection went to the first given address that answered. So whenever the client turned to another node, it reached the same one.

**Fix.** The given addresses are dealt out to the nodes in turn. The probe for dead connections uses them too; it had dialled the advertised address.

The finder also read that a client picks its spare nodes only in `Dial`, so that all might later be removed. It now picks again when the nodes change. That has no test.

**Not chosen.** Asking each address which node it leads to would save a hop, but means nothing behind a load balancer.

**Cost.** None. With a single address, the balancer must itself stop choosing a node that is not ready.

**Test.** TestBehindForwardedPortsAClientLeavesANodeThatIsCutOff.
