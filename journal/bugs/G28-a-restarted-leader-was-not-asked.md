# G28. Resumed writes were all sent to a leader that had restarted, and knew of none

**How it showed.** A model that did not write the fixes of G10 and G25 found it while trying to break them, on a simulated clock. A group had no leader, and the node that had last led it was up again.
All of 1,000 resumed writes went to that node, where they can fill a connection that other groups need too (W4). No answer was wrong.

**Cause.** The client keeps such writes to itself once the node has said that it knows of no leader. But a node pushes only changes, and this one had none since the client connected. The client's search asked only the followers.

**Fix.** If a follower that the search asks has said that it knows of no leader, the client asks the supposed leader too.

**Cost.** One more `LOCATE` in such a round, until the leader says the same or the group serves.

**Tests.** TestALeaderThatHasRestartedIsAskedOnceAFollowerKnowsOfNone fails without the fix. It was not tried on real nodes.

**Tested** by a model that did not write the fix: on real nodes, the last leader was restarted while its group had no majority, and 1,000 resumed writes were started. In two runs each committed once when the group returned. Where they waited was not measured; that was only read.
