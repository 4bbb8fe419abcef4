# F15. The simulator dropped one kind of message, and blamed the node for `EXPIRED`

**How it showed.** Of 30,000 fresh seeds at 9c0f860, seed 3029529 failed `three-answers`. A write got `EXPIRED` after 2.8 s, with a retention period of 2 s.

**Who found it.** A developer, in that run.

**Cause.** The test. The write was at a process that had been replaced, which the script `long-pause` keeps from knowing that. Its filter passes that process's probes and the answers of stale replicas, so the process did not count as cut off.
But it dropped the write, and also each of the notices by which an origin [holds the floor](N6-a-leader-deposed-for-its-backlog.md), on every way to the leader. The filter is older than those notices.
No fault of the model tells a notice from a probe: both are small, and go in the same lane. The answer was true, and the node had no way to do better.

**Fix.** The filter passes the notices. They get no reply, so a stale node learns nothing by them. The check is unchanged, and the other faults still lose notices with all else.

**Cost.** None.

**Test.** That seed fails without the change, and passes with it.

**Tested** by a model that did not write the fix: the test was wrong, and not the system. The trace shows the node sending its notices from 2.35 s on, and the filter keeping them from the leader, while stale replicas answered it.
That the seed passes now proves little: the added messages change the run, and it also passes if replicas ignore all notices. So the old run was repeated with the dropped notices handed to their replicas outside the network. Its trace was the same up to the leader's answer, which was then `committed`.
It is as strict as before, as far as was measured. In 600 seeds of `long-pause`, the planted bugs "a replaced node still counts" and "a cold start needs no witnesses" failed 28 and 100 seeds under either filter.
A missing recount, missing notices and a floor that is too early failed no seed but this one under the old filter, and none under the new. Three other tests of the simulator fail if notices are ignored.
