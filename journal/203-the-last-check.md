# 203. The last check

A model that wrote none of the changes from 72943cd1 to 85e34205 checked them. **It found no wrong answer and no lost write.** It changed no product code, and tightened three checks.

## The audit

`audit/short.sh` ran once on 85e34205, with seed 496344, drawn at random beforehand. Of 27 plans (`git show d0d74786:results/audit.md`), 25 passed. `overload` had 5 late verdicts, and `surge-two-cores` 7, of up to 641 ms. Neither was run again.
The recorder had not stood still in any case that the report prints, so [P1](bugs/P1-late-verdicts-in-a-surge.md) stays open. The run had six cores where those of journals 183 and 202 had four, so their counts cannot be compared.

Before that, seven other plans ran once on 61c18b1a, one at a time, with seed 496673: `restarts`, `power-cuts`, `pending`, `pending-go`, `one-way`, `cold-starts` and `stalls`.
Of 1,495,637 calls none was wrong or late, and the slowest verdict took 158 ms. That commit still had the new leader's further room ([189](189-a-new-leader-takes-over-the-total.md)). 1,500 seeds of the simulator passed on b64c8cb9.

## The alarm of `id-window`

In [journal 202](202-power-cuts-that-reach-the-drive.md), a write whose ID was dated 126.5 s ahead took effect. Its client had given up after 4.8 s. The ID became valid after 66.5 s, and the outage ended at about that time.

**The rule that raised the alarm is unsound.** `outsideWindow` takes a call's end as the last moment for its effect, but a `REQ` that got no answer may be executed at any later time.

To see what nodes do, 100 transactions went to a follower while the majority was paused. Their IDs became valid 0.1 s apart, over 10 s, and half of the clients hung up. All nodes resumed after 4.1 s.
In each of three runs, exactly the 42 that were valid by then took effect, with or without their client. None of the other 58 ever did. `State.Lookup` makes that test at the entry's own time, and has not changed.

So the alarm is no evidence of a wrong answer. The record is gone, and did not have the time of that one execution. The rule is unchanged: it errs towards alarms, and a sound one would judge fewer writes.

## The product's changes

| Change | Why it is safe |
|---|---|
| 7758f61a: entries are sent ahead | Each message is a run of the leader's own log, with the true entry before it, and passes the same filters as Raft's. It carries no commit index of the new term. A leader in doubt sends none. If it is lost or overtakes the first append, the follower rejects, and the leader forgets what it sent. **The proof needs no update:** its step `append` already allows any entry of a leader at any time, and assumption 7 covers messages that `replica` makes. |
| cb6ecf19, 7e6c11e8: the tables of pending keys, and the index | Every match compares the whole key or ID. Only a segment's first entry has its count read, and every resize fills all of its entries. A throwaway test compared the index with a list through skewed splits, removals and clearing, for 60 seeds. The package's property tests passed 3,000 cases each. |
| 477ed9ae: one buffer for snapshots | A snapshot keeps nothing of the buffer between chunks, and both the store and the simulator copy a chunk before `Write` returns. |
| 217991b6: reads pass writes | A connection never has a read and a write of one slot in a shard at once, but in a sequence, which is one request. Leases are judged after the wait. A closing shard releases all, and held writes set the alarm. |
| c25a8f5f: fewer repeated forwards | It changes only when a copy is sent. Both delays end when echoes stop or the lane counts as stuck. |
| 9a11dab5, 7a00dde5: the proxy's timeouts | They only bring a deadline forward, and the engine still decides between `not-applied` and `unknown`. |

## Changed tests

Three checks had become looser than their reasons needed. All are tightened in 61c18b1a.

| Check | What passed | Now |
|---|---|---|
| TestAlternatingPipelineOutlivesLeaders | Late writes in every graceful handover, since those rounds were not counted. | One handover of two must have none, like one kill of two. A pause of 600 ms before both fails it, 3 of 3. Before one, it passes, 12 of 12. |
| `pipeline.progress` | Reads alone could count as progress while writes were refused. | A later write must take effect. |
| `writers.check` | `unknown` in every test, also with all nodes running. | Only where a bare majority serves. |

The rest were read, and are left as they are.

| Change | As strict? |
|---|---|
| The three tests of a pipeline's order accept late writes | On order and effect, yes, and a write may no longer get `REFUSED`. **On speed, no:** one failover of each must refuse none, so a slow one after a pause passes. A plain write's lease allows that refusal, and demanding more would fail by chance. None of 44 failovers here had a late write. |
| The two tests of large values through a proxy | Yes. A refusal must be late and have no effect, and as many whole rounds are judged. |
| `recoverWithoutLoss` | Nearly. A group that elected and lost its leader again passes here, but every data group must then commit. |
| `statusText`, and `level` in the audit | On the text, yes. They no longer fail for an election at that moment. |
| `conn.store` | Yes. No such write was its test's subject. |
| TestSleepingGroupsExpireHoldsFailOverAndCatchUp | It no longer demands that all three nodes lead. Its pause now certainly causes a failover. |
| TestStockClientsBehindAProxyNoticeNoFault runs alone | The same checks, with less load beside it. |
| `atNodeAndProxy`, `securePair`, TestHistoryHasEveryWriteAndSampledReads, TestYieldLetsTheReaderOfAReadyFileRun, and the models of `placement`, `settle` and `proxy` | Yes. No check or bound is weaker. |
| TestAReleasedConnectionDeliversWhatWasQueued | Yes for its subject. Frames are no longer queued before the first connection. |
| TestDamageIsHarmlessOrMakesBlank | Yes. It judges at least the same harms. |
| The tests of `load` | Two ranges became exact comparisons. With a fixed seed, they see one mix only. |
| TestPacedWorkWaitsForTheClientsThatAreBeingRead, and the two tests of the new leader's room, are removed | Their mechanisms are gone, and were no promise. |
| TestABusyTaskLosesNoWakeAsItGetsAThreadAndGivesItBack | Stricter, by one case. |
| TestReferenceIsCurrent | Still exact, for a page that leaves out the subcommands of `bench`. |
| `accept`: a burst starts 10 ms after its fault, where it was 2 ms | Yes. The 10 ms count in the holds' time, and the 2 ms did not. |
| `accept`: the floor | The loaded floor is in no bar. The bare one can raise the bar for p99 above 25 ms, and may now have more connections and fewer probes. That effect was not measured. |
| `faultbench`: `pending` opens its route with another key | Yes. The same holds are judged. |
| The audit: more replies count as in line | Wider in what it takes out of `two-timeouts-ordinary`, but each such reply now has a limit that counts, `next-in-line`, where it had none. |
| The audit: `demand` takes a new ID after `cancelled` | The time limit is the same. A cancelled write no longer fails `serves`, and is still judged by `cancelled` and `cancel-cause`. |
| The audit: `unsynced`, a proxy's faults, and `short.sh` | Stricter. The script keeps its 22 plans, and has five more. |
