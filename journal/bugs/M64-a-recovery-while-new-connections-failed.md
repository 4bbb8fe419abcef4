# M64. `recover` accepted loss in groups that served, if only new connections failed

**How it showed.** Suspected by a testing model, and shown by a test while [M60](M60-a-recovery-at-a-node-with-an-old-map.md) was mended. Two nodes of three take no new connections on their peer ports, as after a change to a firewall.
The open connections work, so every group serves. `status` at the third said that both were down, and advised `recover --accept-data-loss`. That started the groups that they led again from one replica.

**Cause.** A survey makes a new connection to each node, and one that failed meant that the node was down.

**Fix.** The reports already say which neighbours answer pings. A node that gives no report but answers some other node's pings is *unreachable*, and `status` says that it runs.
While there is such a node, a recovery that accepts loss is refused, and the advice says why, and not to recover or restore. If only the first of its two surveys shows one, `recover` makes a third, since a busy node can miss a ping.

**Cost.** An operator must stop such a node, or mend its port, before he can accept loss in any group. A node that has just been cut off can be shown as running for about a second.

**What is left.** `status` still shows no leader for a group that such a node leads, and exits with 1. A node that is wholly cut off from all that answer looks dead, as the manual says.

**Tests.** TestNoLossIsAcceptedWhileNodesThatTakeNoCallsStillRun fails without the fix. The third survey has no test. It was not run with a real firewall.

**Tested** by a model that did not write the fix: on real processes behind a firewall that dropped or refused new connections, with three nodes and TLS and with five nodes, `recover` was refused and every seat kept. It still worked at once after three of five nodes were killed, frozen or cut off.
**The loss remained**, 2 times of 2, if the only node that answers had restarted behind that firewall: it receives the others' pings, but only answers to its own count. All 200 sold seats were free again.
That is mended in [M76](M76-signs-that-a-missing-node-runs.md). The loss at a node that hears nothing is open, as [M80](M80-a-recovery-at-a-node-that-is-cut-off.md).
