# fences-4. A replica with another history was elected, and stopped the others

It takes more old disks than the fault model allows. The first fix of [consensus-1](consensus-1-two-histories-unnoticed.md) caused it.

**Who found it.** A model that tested the fixes to rejoining.

**How it showed.** A replica had stopped, with the longer log. After all processes restarted, it led, and the four others stopped. Two of them were then taken for old copies, so the group needed a lossy recovery. Once it won without any restart of the others.

**Cause.** There were three. The stop was kept only in memory. Standings and votes said nothing of their history. And any leader's word stopped a follower, even that of a paused leader whom the group had long left.

**Fix.**

- Standings, votes and requests for them carry the sender's latest *reign*. A replica drops those that its own lineage contradicts, before it believes their record of acknowledgements.
- No follower stops by itself. It refuses the append, and reports that. The leader then ignores that member, and tells it to stop only once a later entry has committed without it. An odd leader commits nothing, finds itself without a majority, and gives up.
- The node stores the stop as a file, `stopped-<group>`. An operator can remove it. A crash may come before the file does, but the first two rules then stop the replica again.

A stop for an entry that does not fit is not stored, since the next release may have mended its cause.

| Other options (argued, not built) | Why not |
|---|---|
| Only store the stop | An odd replica that has never been stopped can still win, and the four stops would then be for good. |
| A flag in the log's records | It changes the log's format, and undoing it needs a new command. |
| Stop once most voters' standings contradict it | Followers send no standings, and those say nothing of uncommitted entries. |

**Cost.** About 15 bytes in each such message, one commit before a stop, and one file to look for per group at a start. That was not timed.
If neither history has enough voters for a cold election, nobody is elected until an operator stops the nodes of one. Each node's log names those that differ from it.

**Tests.** TestAStoppedReplicaStaysStoppedAfterARestart has lost its mark. It now waits for the file before it kills the node.
TestAReplicaWithAnotherHistoryWinsNoElection and TestAPausedLeaderWithAnotherHistoryStopsNoOther are new.
