# G50. A Go client without a connection missed a change of the settings for good

**How it showed.** Clients were dialled and stayed idle while `election-timeout` and `suspect-after` fell from 4 s to 200 and 50 ms. After 25 s of work, a leader was frozen.
In two runs of three their verdicts took a second, where 400 ms from the election are promised. No answer was wrong.

**Who found it.** A testing model, on real processes.

**Cause.** A node tells a connection only of changes after `CLIENT TAGGED`, and the client did not ask what had changed before. It also fetched a new map only once, even if that failed or reached a node that was behind.

**Fix.** The client names the version of its map when it connects, by `CLIENT SETINFO MAP-VERSION`, and the node pushes `map` if it has another. The client keeps the highest version that it has heard of, and fetches until it has that.
A `TOPOLOGY` on every new connection would have had all gateways fetch the whole map at each failover.

**Cost.** One more short command in the greeting, which an earlier release accepts and ignores. A client that cannot get the map asks again every five election timeouts.
A client still learns nothing while it has no connection, so its very first requests run by the old settings. `Connect` avoids that.

**Tests.** TestTheClientLearnsOfAChangeThatCameBeforeItsConnection and TestTheClientAsksUntilItHasTheMapThatItWasToldOf fail without the fix.
The first case was run three more times: all 96 clients had their verdicts within 121 ms. A rolling restart under an idle client was not tried.

**Tested** by a model that did not write the fix: the first case passed twice, within 179 ms. With TLS, readers and writers, 100 clients also failed over by the new settings after a rolling restart, and after a lossy recovery from an older map, and stopped fetching. A restored cluster, whose version was lower, took no write from the old clients.
There was one more cost, mended as [G60](G60-a-changed-map-fed-a-storm-of-connections.md): after any change of the map, idle clients fetched it at their first request, on further connections. With 300 TLS clients that started at once, on four cores shared with the nodes, that request took 0.65 to 1.0 s in the median, against 0.57 to 0.75 s before (four runs each). With 1,000, which overloaded those cores either way, 153 and 265 timed out, against 0 and 24.
