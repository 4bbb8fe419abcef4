# kernel-3. While outcomes were out of room, a group did only 16 releases a round

**Found by** a model that tested the core. The fix of [data-3](data-3-unforeseen-work-counted-as-free.md) had caused it.

**How it showed.** With disks that sync in 5 ms and no room for outcomes, 32,000 locks were released by script through the proxy, 4,000 a second. 14,000 to 20,000 got `NOTAPPLIED`, and those locks stayed.

**Cause.** The forecast did not know which writes the replicas would refuse, so it gave up for as long as the shortage lasted. Each script or `GETDEL` then counted as storing 1 MiB.

**Fix.** The overlay follows the refusals. It runs the state's own `Refuse` on a copy of the thresholds, so the rule is still written once. A refused write changes no key in the overlay, and each write counts by its real work, with the run that finds its priority.
The writes still go into the log whole, and each replica judges them. So no reply rests on this forecast, and it needs no level. A sequence that will be refused is logged without its parts.

The copy does not follow the closing of dates. The forecast gives up for a round where a date may get its 4,096th refusal at the hard limit, or where an ID over 3 s old passes after an entry that closes old dates.
It does not notice if such a closing pushes a young date's filter out of the group's 2 MiB. For that round it would take refused writes for executed.

**Considered, and not built.**

| Option | Why not |
|---|---|
| Charge by the sizes of a write's keys | After a refused `SET flag`, scripts that copy a large value only if there is no flag would count as free. |
| Keep the keys that doubtful writes change, and give up when a script reads one | Rivals for one lock do that in every round. |

**Result.** The finder's script releases all 32,000.

**Cost.** In a shortage the leader runs a script that passes twice before it proposes it, and counts its work twice, as the replicas do it twice.

**Tests.** TestInAShortageOneRoundTakesHundredsOfReleases, TestARefusedWriteHidesNoWork and TestAForecastThatFollowsKnowsWhatIsRefused in `internal/core/machine`.
The last compares the overlay with the state under random shortages. It caught a first version, in which `LastCreation` did not give up during a shortage.
