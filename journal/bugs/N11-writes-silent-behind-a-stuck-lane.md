# N11. A follower's writes were silent for ever behind a stuck lane

**How it showed.** A testing model found it, on real processes. One link, from a follower to the leader, dropped packets of over 1,400 bytes and passed the rest.
A write of 2 kB at that follower got no answer while the fault lasted, and nor did any later write for its group there. When the link dropped every packet, the write was relayed in 0.12 s. No answer was wrong.

**Cause.** An origin chooses its route by probes. They are small and go in the control lane, so the leader answered them. Each fresh connection then stuck on the same forward.

**Fix.** A data lane is *stuck* if bytes wait in it and none has arrived for 300 ms and four round trips, while the neighbour is not silent. Only the sender sees that, so its pings say so.
A lane that moves at all is not stuck, however full or narrow it is ([N6](N6-a-leader-deposed-for-its-backlog.md)).

While a lane to or from the leader is stuck, and for 25 election timeouts after, the leader's replies no longer keep an origin from taking a relay. It passes over a relay whose lane is stuck, or that has brought no answer in several tries.
If it finds no other, it sends to the leader again, and so it does if [a forward is overdue](N14-a-detour-kept-to-bad-relays.md). The replies still show that the origin is not cut off, so it says `unknown` no sooner than before.

Counting the resends that get no receipt was considered. A busy leader gives none either, and all its origins would then add relays to its load.

**Cost.** One more field in a ping, in the peer protocol's version 12. A request on a detour takes one more hop. If the fault lasts, writes wait about 0.4 s again when a detour ends, every 5 s by default.
A neighbour that answers pings and reads no data for 300 ms also causes a detour. So can a very narrow link, if TCP acknowledges its bytes that seldom. Speed was not measured.

**Tests.** TestAWriteGoesRoundALaneThatIsStuck and TestAWriteGoesRoundARelayThatIsStuckToo fail without the fix. TestALaneThatIsNarrowIsNotStuck holds what must not change.
The simulator has a new fault for them, which its seeds do not use. The codec's sample ping has the new field.

In the testing model's case, the write now commits within 0.4 s. The tests of narrow lanes pass, the large ones too. So do 1,500 fresh seeds.
Five real nodes on two cores were flooded for 8 s, three times with this fix and [N12](N12-a-stuck-leader-kept-its-office.md)'s, and three times without. The fixes brought no election, and about as many relays were taken. Only Linux was tried; a system that cannot say which bytes have arrived sees a stuck lane only once the socket's buffer is full.
What is left is [N13](N13-a-stuck-lane-with-no-way-round.md).

**Tested** by a model that did not write the fix: on real processes, the first case now commits within 0.4 s. In 2.3 million calls, while links dropped large packets or lost many and nodes were paused and killed, no write was lost, repeated or out of order, and no read was stale.
Three IDs that were 41 to 50 s ahead got `IDAHEAD`, which had been seen before this fix (A19). With loss of 3 to 20% on all links, with narrow links and with all nodes paused, elections were about as many as before.
On overloaded links of 500 kbit/s with deep queues, some writes got `unknown` in 4 of 16 runs, and in 2 of 16 before: too few to tell apart.
One thing got worse. If the direct link heals, and the links of two relays then stick, the detour keeps to those relays: a write was silent for up to 3.9 s, where it had been answered at once ([N14](N14-a-detour-kept-to-bad-relays.md) mends that). The changes to existing tests were only read, and loosen nothing.
