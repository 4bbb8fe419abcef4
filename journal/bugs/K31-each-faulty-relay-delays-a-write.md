# K31. Each relay that drops large packets delays a write

**Expected to fail:** TestVerdictsArePromptThoughRelaysDropLargePackets.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** Links pass probes, and drop larger packets. Each such relay costs a write up to four election timeouts. It is what [N21](N21-two-bad-relays-took-all-turns.md) left.

**Cause.** Relays are chosen by small probes. Only an overdue write shows that one is faulty, so they are tried in turn.

**Not mended,** and nothing further was tried.

**The test** has one faulty relay, just after an election.
