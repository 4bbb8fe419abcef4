# G104. The probe of dead connections left the idle ones open

**How it showed.** A NAT forgot the connections of 16 gateways, which had eight to each node. Fourteen then ended a write as `Unknown` after 3 s. With one connection to each node, none did.
For the same reason TestAWriteCommitsThoughAllOpenConnectionsHaveDied failed in 1 of 205 runs.

**Who found it.** A model that did not write the change, while trying to break [G102](G102-all-connections-died-silently.md)'s fix on real processes.

**Cause.** The probe closed only the connections that owed a reply. The next ping went into an idle one, which was dead too, and the next probe came 2 s later.

**Fix.** If the node answers the probe, and on no other connection, all that were open are closed. The fix is the finder's.

**Cost.** A connection that was sound but idle may be closed too. No format changes.

**Test.** That test now also has 32 connections. It then failed 5 runs of 6 without the fix, and passed 300 of 300 with it. In the first case, 192 of 192 gateways committed within 0.52 s.

**Tested** by a model that did not write the fix: in the first case, 96 of 96 gateways with 1, 3 or 8 connections committed within 0.46 s. The test failed three runs of three without the fix, and passed three with it.
With eight connections to each node, a probe closed none while nodes were paused, killed and restarted (33 faults, 78,000 writes). When connections were forgotten for a while, or lost packets, probes closed 288. Of those, 40 owed a reply and had not yet stalled, so a sound connection with a write in flight may be closed too. No answer was wrong in those 69,000 writes.
