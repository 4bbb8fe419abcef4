# G102. When all its connections died silently, the Go client waited 2 to 4 s

**How it showed.** A firewall forgot a gateway's open connections, and dropped their packets. New connections worked. The client had one to every node, so 100 writes waited 2.1 to 3 s.
With a `Timeout` of 3 s, all ended as `Unknown` in 2 of 6 runs. No answer was wrong. This is the rest of [G11](G11-one-dead-connection.md).

**Who found it.** A testing model, on real processes.

**Cause.** A silent node is pinged on the connection that it has. That was closed only after a whole silent period of 2 s, and nothing tried a new one.

**Fix.** If no node has been heard for an election timeout, the client greets one silent node on a new connection. If it answers, and its old connections stay silent for another half of a timeout,
they are closed. Their requests then move as after any lost connection, and that node can serve every group. These rules keep the probes from becoming a storm like [G60](G60-a-changed-map-fed-a-storm-of-connections.md):

- The old connection must have bytes that TCP has not acknowledged. The machine of a frozen or busy node acknowledges them, until its buffer is full.
- A client probes once in 2 s at most, and not while it is opening any connection.
- The probe ends once any node is heard, or if TCP has not connected within an election timeout.

**Tried first.** Without the first and last rules, 600 clients with TLS all shook hands when five frozen nodes woke. Their answers came 0.5 to 1.1 s later, and up to 174 writes were not applied.

**Cost.** A short outage of the network costs each client one dial. Here are those 600 clients, which shared three cores with the nodes, and made one request each. The times are medians:

| Fault | Without the fix, 2 runs | With it, 3 runs |
|---|---|---|
| all nodes frozen for 1.2 s | 1.4 to 1.5 s, no dial | 1.4 to 1.5 s, no dial |
| all packets dropped for 0.5 s | 0.7 to 0.8 s, no dial | 0.8 s, 600 dials |
| all packets dropped for 1.2 s | 1.5 to 1.6 s, no dial | 1.6 to 1.7 s, 600 dials |
| all connections forgotten | 1.1 to 2.6 s, the last at 3.8 s; about 1,000 dials | 1.1 to 1.6 s, the last at 3.0 s; 1,300 to 1,800 dials |

**Tests.** TestAWriteCommitsThoughAllOpenConnectionsHaveDied fails without the fix. TestNodesThatAreAllFrozenGetNoFurtherConnection and TestANetworkThatIsDownIsProbedOnceInTwoSeconds bound the dials.
The last rule, and the wait for connections that are being opened, have no test. The first case was run again: all 100 writes committed within 0.33 s, in three runs.

**Limits.** The wait is still 2 to 4 s where the client cannot see what TCP has acknowledged: on other systems than Linux, behind a proxy, or if `Options.Dial` hides the socket.
So it is if that one probe fails, because its node is down or new connections do not work yet. These follow from the rules, and were not run.

**Tested** by a model that did not write the fix: with one connection to each node, the first case committed within 0.5 s, and so did 31 of 32 gateways while a node's host was down. About 170,000 checked writes under 55 faults, forgotten connections among them, showed no wrong answer and no data race.
As first written, the fix fell short with `Connections` above 1, because it left the node's idle dead connections open: of 16 gateways with 8 each, 14 ended a write as `Unknown` after 3 s, and for the same reason the first test failed in 1 of 205 runs.
Closing all of the probed node's old connections cured both ([G104](G104-a-probe-left-idle-connections-open.md)), with which half of the checked writes were made. Storms of dials were only read about, apart from the two tests that bound them.
