# G60. After a change of the map, idle Go clients opened further connections at their first request

**How it showed.** 1,000 idle clients with TLS made their first request at once, after `retention` had changed. They shared four cores with the nodes.
They dialled over 20,000 times, and 153 and 265 requests timed out. No answer was wrong.

**Who found it.** A testing model, on real processes, while trying to break the fix of [G50](G50-a-missed-change-of-the-settings.md), which brought it.

**Cause.** A client that was told of a newer map fetched it on a new connection, and tried one more address every 100 ms. So slow handshakes led to more handshakes.

**Fix.** The client sends `TOPOLOGY` to the node that told it, on the connection that is open. It opens others only if that connection is gone, or has not brought the map in 2 s.
That also spares connected clients a handshake at each change of the map. The wait is fixed, since the settings may be what is out of date.

**Cost.** If the node stops answering just after it has told of a map, the client has the map 2 s later than before. Replies on that connection wait behind the map, once for each change. Neither was measured.

**Tests.** TestAChangedMapCostsNoFurtherConnection fails without the fix. G50's second test no longer meets a node that is behind, so TestTheClientAsksElsewhereIfTheNodeThatToldOfAMapFails now holds that rule too.
The first case was run again, with 1,000 clients:

| Client | Dials | Timed out |
|---|---|---|
| without the fix, 2 runs | 22,882 and 24,872 | 399 and 402 |
| with it, 3 runs | 5,251 to 6,784 | 0 |
| with it, and no change of the map, 2 runs | 16,306 and 16,335 | 66 and 114 |

In a case like G50's, 96 clients with TLS failed over by the new settings, within 139 ms. No larger crowd or cluster was tried.

**What remains.** The last row is as it was before G50: cores that cannot do the handshakes in time get more of them. By reading, a connection that fails to open in 2 s starts a fetch on new connections, since the node may have moved.
A client that has just had a map rests for five election timeouts, which may be why the second row is better. Gateways avoid all this by calling `Connect` before a sale.

**Tested** by a model that did not write the fix: ten clients ran under the race detector, through a proxy that split replies, and cut, trickled or held back the map in the middle, 359 times. Meanwhile replicas moved, settings changed, and nodes were killed, frozen and cut off.
Of 123,000 writes, each read back, none had a wrong answer. No client's map was behind for more than 3.4 s. Once, on overloaded cores, four calls at one moment passed their `Timeout` by up to 0.2 s; the cause was not traced.
The first case was run on three cores. With 600 clients none timed out, against 35 and 201 without the fix. 1,000 overloaded them either way: 3 to 571 timed out with the fix, 597 to 745 without it, and 562 to 768 with no change of the map. G50's first case passed, within 221 ms.
How long replies wait behind a large cluster's map was not measured.
