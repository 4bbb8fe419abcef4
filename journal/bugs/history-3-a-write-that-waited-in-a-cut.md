# history-3. A plain write that had waited in a cut undid a sale

This is also **K6**. It is mended for cuts of two seconds or more. A shorter one [can be missed](#what-no-node-can-see).

**Found by** a model that checked recorded histories against the promises.

**How it showed.** A client alone is cut off, with a `DEL` in its socket. Another gateway sells the seat. When the cut heals, TCP delivers the `DEL`. It undid 100 sales of 100.

**Cause.** Nothing marks a segment as sent again, so the write looked new, and got a new lease.

**Fix.** The kernel of a node or proxy probes each silent client once a second, and one goroutine reads `TCP_INFO` of the connections that are due (`arrival/probe.go`).
A probe without an answer is repeated at once. If nothing has come half a second later, and three more probes go unanswered, the client is cut off.
Its waiting writes then lose their leases. So does its first input afterwards, if that comes while TCP could still be resending. The finder's script now undoes 0 sales of 400.

## Telling loss from a cut

The first design took two unanswered probes for a cut. At 1% loss that should have happened once in 2,500 probes, but it refused 11 writes of 223.
Linux answers at most one out-of-window segment in 500 ms (`tcp_invalid_ratelimit`), and a keepalive is one. So after one lost *answer*, the client ignores every repeat for half a second, and asking for a third would not have helped.
The rule must outlast that time. It counts only probes that the kernel has really sent, so a prober that runs late finds no cut.

| Refused, of the first plain writes on 30,000 idle connections | d0d74786 | No repeat in the first half second | Now |
|---|--:|--:|--:|
| No fault, and all connections last used at one moment | 0 | 0 | 0 |
| A second after the server was frozen for two | 0 | 0 | 0 |
| 24 busy loops on the same three cores | 0 | 0 | 0 |
| 1% loss in each direction | 0 | 14 | 1 |
| 5% loss in each direction | 0 | 217 | 78 |

Each figure is of 9,996 writes, in one run: half at nodes over a virtual link, and half at proxies over loopback. The connections were spread over three processes on three cores, since a process could open only 20,000 files.

| Percent of a core, for 30,000 idle connections | d0d74786 | Now |
|---|--:|--:|
| The three nodes | 43 | 51, and 26 in the kernel |
| The three proxies | 7, and 3 in the kernel | 16, and 17 in the kernel |

The kernel's figure covers both ends of each connection. An idle connection also costs two small packets a second.

## What no node can see

| Length of the cut | 0.5 s | 1 s | 1.5 s | 2 s | 3 s |
|---|--:|--:|--:|--:|--:|
| Refused, of 400 writes that were sent as it began | 0 | 118 | 363 | 400 | 400 |

The next write of each connection was served every time.

- **A cut of under a second can lie between two probes.** Linux sends none sooner, and RESP2 has no bytes that a server may send unasked. The node then gets exactly the packets of a client that wrote later. RESP3's pushes could probe more often, which was not tried.
- **A cut that ends within half a second of the first lost probe** gives exactly the packets of one lost answer. A node can refuse after both, or after neither. Refusing after both is the first design, at 5% of all idle clients' writes. With the repeats and the timers' slack, these two cases reach to about 1.7 s.
- **A relay that holds bytes** answers the probes itself.

A client's machine that stands still for over about 0.7 s can look cut off. [cuts-2](cuts-2-long-cuts-went-unnoticed.md) has the cases of a handshake, a frozen node and a shut window. `REQ` is safe in all of these cases.

Two ways to catch more of the short cuts were argued, and not built: pooling the evidence of all connections from one address, and trusting one lost probe on a network that has lately lost none. Each takes a client machine's pause of 200 ms for a cut.

**A model refuted a part of this,** on plain sockets. After cuts of 0.1 to 0.9 s the IPv4 ID had skipped 1 to 4, and otherwise 0, so the packets do differ. Reading that needs a raw socket or eBPF, which a node does not have the rights for.
And a server can send a byte unasked, as TCP's urgent data: one every 50 ms left redis-py's replies intact. But a middlebox may put that byte into the stream, and so corrupt a reply. Neither was built. The case of the relay held.

**Tests.** TestAPlainWriteDoesNotOutliveACutOfItsClientAlone was expected to fail, and now also demands the refusal. TestEveryCutOfTwoSecondsIsFound and TestLossIsRarelyTakenForACutHoweverLateTheProberIs play both kernels. TestOnlyTheFirstInputAfterACutIsLateAlsoIfTheReaderWasBusy checks the leases.
