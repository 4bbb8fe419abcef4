# G104. The probe of dead connections left the idle ones open

**How it showed.** A NAT forgot the connections of 16 gateways, which had eight to each node. Fourteen then ended a write as `Unknown` after 3 s. With one connection to each node, none did.
For the same reason TestAWriteCommitsThoughAllOpenConnectionsHaveDied failed in 1 of 205 runs.

**Who found it.** Someone who did not write the change, while trying to break [G102](bug-G102-all-connections-died-silently.md)'s fix on real processes.

**Cause.** The probe closed only the connections that owed a reply. The next ping went into an idle one, which was dead too, and the next probe came 2 s later.

**Fix.** If the node answers the probe, and on no other connection, all that were open are closed. The fix is the finder's.

**Cost.** A connection that was sound but idle may be closed too. No format changes.

**Test.** That test now also has 32 connections. It then failed 5 runs of 6 without the fix, and passed 300 of 300 with it. In the first case, 192 of 192 gateways committed within 0.52 s.
