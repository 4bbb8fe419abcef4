# stop-1. Nodes that stop together close their connections after 5.3 s

**Expected to fail:** TestNodesThatStopTogetherCloseTheirConnectionsInFiveSeconds.

**Found by** a model that checked a record against every promise, in 12 of 28 timed closes. The manual promises five seconds. d0d74786 took one.

**Cause.** The handover and the closing of connections each have their own time. With no successor, the first takes five election timeouts. A client that keeps sending plain writes is then answered `NOTREADY` for 4.3 s more, so that its library does not resend them.

**Not fixed.** One deadline for both would mend it (argued). But it would take that second from the wait that prevents resends, and all of it with an election timeout of a second. A late stop is the smaller harm.
