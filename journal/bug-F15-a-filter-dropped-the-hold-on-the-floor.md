# F15. The simulator dropped one kind of message, and blamed the node for `EXPIRED`

**How it showed.** Of 30,000 fresh seeds at 9c0f860, seed 3029529 failed `three-answers`. A write got `EXPIRED` after 2.8 s, with a retention period of 2 s.

**Who found it.** A developer, in that run.

**Cause.** The test. The write was at a process that had been replaced, which the script `long-pause` keeps from knowing that. Its filter passes that process's probes and the answers of stale replicas, so the process did not count as cut off.
But it dropped the write, and also each of the notices by which an origin [holds the floor](bug-N6-a-leader-deposed-for-its-backlog.md), on every way to the leader. The filter is older than those notices.
No fault of the model tells a notice from a probe: both are small, and go in the same lane. The answer was true, and the node had no way to do better.

**Fix.** The filter passes the notices. They get no reply, so a stale node learns nothing by them. The check is unchanged, and the other faults still lose notices with all else.

**Cost.** None.

**Test.** That seed fails without the change, and passes with it.
