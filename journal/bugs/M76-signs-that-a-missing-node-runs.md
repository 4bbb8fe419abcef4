# M76. `recover` accepted loss though the missing nodes had just been heard from

**How it showed.** Found by a testing model, on real processes, while trying to break the fixes of [M60](M60-a-recovery-at-a-node-with-an-old-map.md) and [M64](M64-a-recovery-while-new-connections-failed.md). A firewall kept one node from calling the others, which could call it.
In one case they said that they had a newer map, and it could not fetch that. In the other it had restarted, and they pinged it. `status` advised `recover --accept-data-loss`, and that freed 151 and 200 sold seats in groups that served.

**Cause.** Only an answer counted as a sign that a node runs. A ping or a call from it did not, and a newer map that could not be fetched was forgotten.

**Fix.** A node's report also says whose pings arrive, and which members have lately asked it for news, with their maps' versions. A neighbour that has answered is judged by its pings alone, unless its map is newer.
While any node that answers has such a sign of a node that does not, or of a newer map, no recovery accepts loss. `status` and the log then say why, and advise against it. A refused recovery no longer says to empty folders.

**Cost.** A node that has just stopped can count as running for an election timeout, or for two rounds of news if it had just called: 3 s, or 15 s with a thousand nodes. `recover` waits that out, also for a plan.
Reports have two more optional fields. A node of an earlier release leaves them out, and ignores them.

**What is left.** A node that has no sign at all: [M80](M80-a-recovery-at-a-node-that-is-cut-off.md).

**Tests.** TestNoLossIsAcceptedAtANodeThatOnlyHearsTheOthers, TestNoLossIsAcceptedAtANodeThatCannotFetchTheNewerMap and TestNoLossIsAcceptedWhileMissingNodesCallAThird fail without the fix. The first two are the testing model's. TestARefusedRecoveryDoesNotSayToEmptyFolders holds the wording.
Both cases were run again on real processes, once each, and kept every seat. A recovery begun as three of five nodes were killed still worked.
TLS and large clusters were not run. A node that gives its report but not its newer map has no test.

**Tested** by a model that did not write the fix: on real processes with TLS, both first cases kept every seat. A recovery that was needed still worked after nodes were killed, frozen, cut off or emptied, beside another cluster, while a removed or replaced node was started again and again, and once the only holder of a newer map had died.
**The loss remained**, 3 times of 3, at a drained node that could not call a healthy cluster: only the controller calls it, and that was not counted as a sign. All 200 sold seats were free again. That is mended: [M90](M90-a-controllers-calls-were-no-sign.md).
