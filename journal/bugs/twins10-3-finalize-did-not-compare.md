# twins10-3. `finalize` did not compare the replicas

**Found by** a model that tested the fix of [types-1](types-1-replicas-charged-a-range-differently.md). Replicas that differed from level 11 on passed `finalize`. With other version counters they then stopped, also if they were the right ones. With equal ones they went on answering differently.

**The cause.** The digest covers only what happens from level 12 on, and comparing was left to the operator.

**The fix.** From level 11, `finalize` compares first, and refuses. It then reads all data once for each replica, and cannot run beside a backup. `--unchecked` leaves that out.

**Test.** TestAClusterOfLevel11WhoseReplicasDifferStopsAtFinalizeAndKeepsEachCopy.
