# K31. Each relay that drops large packets delays a write

**Expected to fail:** TestAWriteSoonFindsTheRelayThatCarriesIt.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** Links pass probes, and drop larger packets. Each such relay costs a write up to four election timeouts. It is what [N21](N21-two-bad-relays-took-all-turns.md) left.

**Cause.** Relays are chosen by small probes. Only an overdue write shows that one is faulty, so they are tried in turn.

**Fix, for verdicts.** If a backlog is due and nothing has come from the new leader through a data lane for a timeout, the origin cancels it through the control lane. It used to do that only after 16 timeouts.
It cancels eight writes in a tick, so that they fit a small packet. TestVerdictsArePromptThoughRelaysDropLargePackets fails without that.

**Cost.** Such a write is refused, where it would have committed a second later.

**What is left.** Without an election, a write still tries the relays in turn, which the marked test shows. And a backlog of more than about 50 writes is cancelled too slowly.
