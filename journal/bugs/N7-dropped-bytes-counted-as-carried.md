# N7. Bytes that a lane dropped counted as carried

**How it showed.** A model that did not write the change found it by reading, while trying to break [N6](N6-a-leader-deposed-for-its-backlog.md)'s fix. A test of the transport then showed it.
When a peer died or stopped reading, all that waited for it seemed to have arrived in one instant.

**Cause.** A node works out a lane's speed from the bytes that stop waiting. The transport also stopped counting them when it dropped them, or when the peer had stalled.
That false speed became the best that the node's lanes had carried, and beside it every other full lane looked narrow. So for some seconds after a follower was lost, a healthy leader could again be deposed for its backlog.
No answer was wrong. The simulator's lanes drop nothing that they have taken, so it could not show this.

**Fix.** Bytes for a stalled peer still count as waiting. A lane that drops what it holds counts from zero again, as a new lane does.
A lane that stands still now shows a queue, so it no longer lowers the best speed: it says nothing of what a lane can carry.

**Cost.** A lane to a stalled peer is sampled every 25 ms until its connection ends. No format changed.

**Tests.** TestBytesThatNeverArriveDoNotCountAsDelivered and TestALaneThatStandsStillDoesNotLowerWhatIsExpectedOfLanes fail without the fix.
The needless election itself was only argued, and not run on real processes.

**Tested** by a model that did not write the fix: the change was only read, and no fault was found. A run on real processes with narrow links, kills and cuts lost no write, but did not single out the needless election.
