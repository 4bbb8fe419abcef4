# consensus-2. One entry that did not fit ended four processes, at every start

**Who found it.** A model that tested the consensus core.

**How it showed.** After [two histories had met](consensus-1-two-histories-unnoticed.md), a leader deleted a key that only it had. The four other processes panicked at that entry, and again at each start, with all their groups.

**Cause.** Every doubt about an entry is a panic, and nothing recovered from one.

**Fix.** Such a panic is now a `machine.Misfit`, at which the host closes that replica and goes on. That covers any panic while an entry is applied, replayed or taken into the log, and those that Raft raises through its logger.
The node writes nothing more for the group, so the files stay as they are. It passes the group's requests on, and is not ready. `status` names the replica and exits with 1, `VerdictReplicaStopped` fires, and the troubleshooting page says what to do.

| Other options (argued, not built) | Why not |
|---|---|
| Skip the effect | Replicas would differ, and serve. |
| Retire the replica to a file, as a lossy recovery does | Its state is half applied. And if a bug stops all five, a mended release could no longer bring them back. |
| Recover from every panic in a group's turn | The tracker holds clients' requests, and cannot be closed. |

**Cost.** The node [cannot cut its log](stopped-1-a-stopped-replica-pins-the-log.md) while such a replica is stopped. If nobody acts, its disk fills, and its other groups then refuse new keys.

These still end the process, since they concern more than one replica: a failure of the allocator, a sync mark that cannot be emptied, a malformed answer from a peer, and a leader's forecast that errs. So does a misfit among the last entries of a replica that is being frozen or retired, but only once.

**Test.** TestAnEntryThatDoesNotFitStopsOnlyItsReplica panics without the fix, both in a replay and afterwards. Any other run of the simulator fails if a replica stops.

**The tester's script** waits for all five nodes to be ready, which the one with the stopped replica rightly never is. A copy that waits for the other four shows the panics on d0d74786 (2 of 2), and none now.
