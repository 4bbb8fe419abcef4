# G120. A Go client that only wrote stayed with a cut-off replica

**How it showed.** A gateway could not reach four replicas of its group, and the fifth was cut off from them. Two nodes without a replica reached everyone.
In 5 of 24 gateways a write ended as `NotApplied` at its `Timeout`, and those nodes were never tried. No answer was wrong.

**Who found it.** A testing model, on real processes.

**Cause.** A client turned to such a node after a refused read or a lost connection, but not after `no-leader`.

**Fix.** It does so after `no-leader` too, if most replicas are silent. Without that condition, every client would open further connections at each election.

**Cost.** While a group has really lost its majority, a client that only writes opens up to three more connections, as one that reads did already. No format changes.

**Tests.** TestAClientThatOnlyWritesLeavesACutOffReplicaForAFallback fails without the fix. TestAnOrdinaryFailoverTakesNoFallback holds the condition. The first case was run again with 48 gateways, and every write committed.

**Tested** by a model that did not write the fix: the first case committed in 12 of 12 gateways. In 20 real losses of a majority, by kills and pauses, the old and the new client each made about 115,000 writes with `Once`, side by side.
1,764 and 1,841 ended as `Unknown` ([G33](../../docs/known-issues.md)), and 392 and 381 refusals took over 0.4 s. All but one of those were started in a client's first second of writes. So a small rise in `Unknown` is possible, but no lasting one was seen.
