# S110. Versions repeated after a second restore or lossy recovery

**How it showed.** Restore a cluster, load one group with `MSET` for 20 s, and restore again. Versions resumed 58 million too low. A later write got a version that had been given out before, and a stale `TXN IF … VERSION` won.
A lossy recovery in place of the second restore did the same.

**Who found it.** A testing model, on real processes.

**Cause.** Versions resume from the clock, at a million a second. Nothing held a group to that rate. Every key of a write takes a version, and one connection made up to 4 million a second.
A new group starts at zero, and never comes near the clock. One that has been restored or recovered starts level with it.

**Fix.** While a group's versions are ahead of group time, its leader proposes one batch at a time, and at most 500,000 versions a second. So the clock catches up. What an entry does is unchanged, and so are all formats.

A faster clock was the other way. But at any rate that no core can reach, versions pass 2^53 within a few years, and clients that read them as floating-point numbers would confuse them.
The leader does not simply wait for the clock, because an earlier release may have left a group minutes ahead.

**Cost.** A group that has been restored or recovered takes about a million keys a second at most. In one run on two cores, a bulk load fell from 2.6 to 1.0 million. A small write to that group then waited up to 0.5 s, not 0.3.
Verdicts after a failover are later too, since the backlog goes at that rate. Other groups, and loads below that rate, are not held back.

**Limits.** Versions still get ahead by what is in the log when the leader notices: 2 MB and one batch. By argument that is about half a second of the clock for the smallest writes, and more if one batch holds megabytes of them. A recovery allows a second for that and for a wrong clock together, and a restore first waits 3 s.
A lead that an earlier release has built up goes only with time.

**Test.** TestVersionsDoNotOutrunTheClockAfterARecovery fails without the fix.

**Checked** on real processes, with the testing model's script: versions rose through a second restore, and through a lossy recovery. With three replicas, a bulk load and a leader that was killed, the lead that a client saw fell from 29 s to 0.06 s. Every write was answered `OK`, and there was no other election.

**Tested** by a model that did not write the fix: on real processes, versions rose in both first cases. Bulk loads of the smallest writes took them at most 0.37 s ahead of the clock. Leaders were killed, frozen, stalled, stopped and drained under a bulk load, with a lead of 98 s that the earlier code had left, and with all clocks set back an hour. Nothing hung, each fault cost one election, and a small write waited at most 0.7 s under the bulk load, against 0.3 s before the fix. A slow network was not tried.
