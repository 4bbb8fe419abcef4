# history-3. A plain write that had waited in a cut undid a sale

Open. This is also **K6**.

**Found by** a model that checked recorded histories against the promises.

**How it shows.** A client alone is cut off, with a `DEL` in its socket. Another gateway sells the seat. When the cut heals, TCP delivers the `DEL`, which looks new. It undid 100 sales of 100.

**A fix was built, and is not in the code.** The kernel probed each silent client once a second. Every 100 ms the node read `TCP_INFO` of the connections that were due.
One unanswered probe was repeated at once, and two counted as a cut. The first input after that was refused, if it came while TCP could still be resending.

| | Without | With |
|---|--:|--:|
| Sales undone, in each of four kinds of cut of 3 s | up to 100 of 100 | 0 of 100 |
| A node with 6,666 idle connections, in percent of a core | 8.8 | 12.3, and 2.1 in the kernel |
| Plain writes refused with 1% loss | 0 of 223 | 11 of 223 |

Each is one run. It stayed out because of those refusals, and because no other model had tested it. Asking for three unanswered probes is untried, and so are 30,000 connections.

**Expected to fail:** TestAPlainWriteDoesNotOutliveACutOfItsClientAlone
