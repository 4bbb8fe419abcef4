# M16. Lanes took a long round trip for silence, and dropped frames

**How it showed.** In [M5](M5-distant-nodes-were-called-down.md)'s test, with a round trip of 800 ms, one write took up to 31 s in about every third run. Nodes suspected each other again and again,
leaders lost their office, and `can-stop` once said no.

**Cause.** A lane drops new frames once the peer has shown no sign of reading for two or three ticks of 200 ms. After a quiet time that sign needs a round trip and up to a tick,
so on a long link the frames in between were dropped, pings among them.

**Fix.** The limit grows by the round trip, if that is 50 ms or more, and by a second at most. For a neighbour it is the pings' least recent one. For another node it is half of what the lane's latest dial took.

**Cost.** On such a link, a frozen or cut-off peer is given up, and dialled again, later by that much. If the link to a node that shares no group becomes slow, its lane may learn that only when it next connects.

**Tests.** TestALongRoundTripIsNotTakenForSilence, and TestNodesThatAreFarApartAreNotCalledDown on real processes. The measuring by a dial has no test.

**Checked** by a model that did not write the fix: the test fails with the fix taken out. With TLS, over relays with a round trip of 600 ms, nodes restarted, rejoined and moved replicas. By the code, a link under 50 ms keeps its old limit; failovers were not timed. The measuring by a dial still has no test.
