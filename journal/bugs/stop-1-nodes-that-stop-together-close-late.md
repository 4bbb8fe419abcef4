# stop-1. Nodes that stop together close their connections after 5.3 s

**Found by** a model that checked a record against every promise, in 12 of 28 timed closes. The manual promises five seconds. d0d74786 took one.

**Cause.** The handover and the closing of connections each have their own time. With no successor, the first takes five election timeouts. A client that keeps sending plain writes is then answered `NOTREADY` for 4.3 s more, so that its library does not resend them.

**Fix.** Both have one deadline, of which the handover gets half at most. So the wait that prevents resends is shorter by what the handover took: a second if all nodes stop together, and never more than 2.5 s.
Ending the handover as soon as all other voters are stopping would keep that second. But their groups would lose their majorities sooner, with writes under way (argued).

**Test.** TestNodesThatStopTogetherCloseTheirConnectionsInFiveSeconds.
