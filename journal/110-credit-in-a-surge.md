# 110. Credit in a surge: a base that crept, and credits too thin

## The problem

With [credit](95-credit.md) as it landed, verdicts after a failover in a surge still came at 0.9 to 1.5 s, and writes were refused at 70% of capacity.
The guesses were that the generator lagged, and that hundreds of clients queue in sockets, where the node does not see it.

Two instruments decided it.

- A throwaway build noted, for each 100 ms, what the clients were granted, how long requests were out, and when each caught write ended.
  The write log of `bench` now has the generator's own delay too, and `bench faults` prints it.
- The model of `admission`'s tests had been deleted with that package. It is back in `settle`, with the real `Group` and `Governor`, five nodes on one bottleneck, 64 groups, 200 clients and a failover. It is exact, and takes seconds.

Unless said otherwise, figures of real nodes are single runs on a busy machine, with five nodes on one or two cores.

## Causes, and what each change gained

**1. The base crept.** It was learnt while a node held under twice its allowances. That assumes a speed: on a slow processor so much is already a queue, which passed for a slow disk, doubled, and lengthened itself.
In a surge the nodes granted spans of 230 ms with 4 clients and 400 ms with 60, on a disk that syncs in a millisecond. So the node did see the queue, and the guess about sockets was wrong. The generator was 30 to 50 ms behind.

The base is now at most twice the node's *write time*: a sync here, or a round trip and a sync at most neighbours. Pings carry the sync time, which answers the objection to the prototype's use of the node's own disk.

| | Before | After |
|---|--:|--:|
| Real nodes on one core: the span in a surge, ms | 130 to 400 | 27 to 43 |
| Model, 4 clients at 10 C: the longest queue; the last verdict, ms | 413; 420 | 188; 236 |
| Model, 200 clients at 10 C | 296; 362 | 268; 249 |

Learning stays beneath that bound, since a disk that is short of bandwidth has syncs that grow with the queue.
Considered and not built: draining the queue now and then to measure the base, as BBR does. Nodes that share cores would have to do it together. Learning only at far less outstanding: disks of 50 to 85 ms would be throttled and never learnt.

**2. The allowances and the total assumed a speed too.** With the span at its shortest, requests still took 150 to 230 ms with 100 clients and values of 16 KiB: each client may have one for each group, and the total let them all in.
While the queue is over 75 ms, both now halve each 100 ms, to an eighth. Requests then took 70 to 130 ms, and the last verdict fell from 615 to 407 ms, of which 50 were the generator's.

**3. With 200 clients, a group's credit is one or two requests,** which chance exceeds at any load. A group may now use what the others at its leader have to spare (`settle/pool.go`).
One credit for the connection alone was the obvious design. But a group without a majority would then hold up the others, and groups would have to wake each other in some fair order. With a credit of its own beside the pool, neither is needed, and the bound is twice the sum.

**4. Credit decayed during the outage,** just before its backlog was to be sent. That time is now left out.
With 3 and 4, in the model at 0.7 C with 200 clients and rounds of 100 ms, refusals through a failover fell from 625 to 2. They were not measured apart.

**5. A caught write needed two rounds, and got time for one.** It went with its question only if rounds took under 50 ms and nothing was held, which an outage always causes. It now does whenever two rounds fit and the node has no queue.
A cold group judged that by a grant from long ago, and now takes the pool's. That ended the model's last refusals: 24 with 4 clients, and 2 with 200. Its last verdict fell from 231 to 137 ms.

**6. The short queue was short in time, and long in work.** At 10 C, its 10 ms are 100 ms of work, most of which was refused 40 ms later. So 52 to 70% of the caught writes committed in the model.
It is now an eighth of the credit at most, and what joins may wait for two rounds: 94 to 100% commit.

**7. A storm ends only once shedding outruns the resends.** For three seconds the nodes did nothing but shed, at 2 µs a command. 17% of their time went to visiting all groups for each, and 10% to copying the error byte by byte.
From the sixth second, 99% and 99% of the calls were then prompt. Before it they were 36, 99, 64, 99, 100 and 93%.

## What failed

- Dropping the 40 ms limit of a lasting overload altogether. A request that a node sheds was then sent again for 300 ms.
- I expected the shrunken allowances to leave 100 ms in the model of a very slow node. They leave 118, and its test asks for the 150 of the tests beside it.

## Where the bars stand

**They do not all hold, and none has had ten runs.** So P1 stays open. These are single runs of the final code on a quiet 32-core machine, with the nodes on four cores. Four histories were checked, and passed.

| Case | The last verdict, ms | The generator's delay, ms | Served, of C | Caught writes that commit |
|---|---|---|---|---|
| 3 C, 4 clients, a freeze | 232 | 119 | 105% | **49%** |
| 3 C, 200 clients, a kill | 384 | 164 | 168% | 84% |
| 10 C, 4 clients; a freeze, a kill | **1,011, 1,622** | 938, 1,461 | 94%, **81%** | **14%, 17%** |
| 10 C, 200 clients; a kill, a freeze | **508, 518** | 200, 137 | **82%**, 97% | 90%, 88% |
| 10 C, 16 KiB, 4 clients; a kill, a freeze | 289, 281 | 5 | 104%, 170% | 88%, 95% |
| 10 C, 16 KiB, 200 clients; a freeze, a kill | **1,016, 1,072** | 211, 79 | **49%**, 113% | **33%, 36%** |

With 4 clients at 10 C the generator is the limit: 28 workers on four clients made 3.4 of the 4.7 million a second, and the client's own last verdict came at 253 ms. What holds them back was not profiled.
With 200 clients the lateness is the product's. Requests took 100 ms and more with the span and the allowances at their least, so one request for each group is still too many. A bound for each connection is the next thing to try.

At 0.7 C with 4 clients, nothing was refused through a kill, a freeze or a cut, with syncs of 50 ms, or with 20 ms between zones. With 200 clients, a kill had **1** refused, a cut **470** (some before it), and a freeze none.
Two at once miss: a kill with slow syncs had 223,679 refused and a verdict at 517 ms, and a freeze with zones 2,502, which `failoverIsDue` refused at 100 to 130 ms.
Both storms had 100% prompt from the sixth second.

The next runs of the final code had four cores in all, on a machine with twice as much work as cores. Each history was checked, and none had a wrong answer or a loss.

| Nodes' cores; case | The last verdict, ms | The generator's delay, ms | Caught writes that commit |
|---|---|---|---|
| One; 3 C, 4 clients, three kills and three freezes | 324, 346, 285, 380, 100, 232 | up to 10 | 91 to 99% |
| One; the same with 16 KiB, a kill and a freeze | 236, 231 | up to 4 | 88% |
| One; 50 clients | 310, **516**; `prompt` failed in both | up to 10 | 96% |
| Two; 3 C, 4 clients | 329, 400 | 244, 308 | **72%, 51%** |
| Two; 200 clients, or 16 KiB at 10 C | **899 to 4,108** | 817 to 4,134 | 20 to 87% |

The last two rows measure the generator, which had two cores. So that guess was right for such runs, and probably for the 1,536 ms of journal 95. A surge now gets workers for the size of its values too, which was not measured.

At 0.7 C on two cores, nothing was refused through a freeze, or with syncs of 50 ms. The runs with a kill, a cut, zones and 100 or 200 clients had 17,000 to 68,000 refusals, which had begun before any fault.
That machine stalls for long, and in the model a stall of 200 ms refuses nothing while one of 300 ms does. That this explains them was not shown.
With syncs of 50 ms *and* a cut, the election alone took 540 ms. Its backlog cannot all commit in two timeouts.

The audit's `pending-go` had nothing wrong or late. Its `surge-four-cores`, with two cores, had nothing wrong, and the Go client's slowest verdict came at 279 ms. Four writes on ordinary connections were late, up to 504 ms.

## The check of journal 95's tests

A model that had not written that change read its table against the commits. No test was removed without being listed.

| What | Finding |
|---|---|
| Ten scenarios of `admission`'s model | **Lost.** They ran the client's real logic, with deadlines and refusals. Their replacement has neither, and two were left only to a benchmark. They are back under their names, in `settle/overload_test.go`. Of the others, two about a node that is slower than assumed live on in TestASlowProcessorIsNotTakenForASlowDisk, and TestImpatientCallersGetAllOfASlowGroup is a case of TestASlowGroupIsNotTakenForAnOverloadedOne. "Holds nothing" is now of a burst of 1,500, not 10,000, since no credit is open. Limits on the time "once taken" became limits on the whole time. |
| The four loosened tests | Three wait longer for a refusal, and still demand it within two timeouts. The fourth allows one round. What they named was the mechanism, and the promise stands. |
| Not marked as loosened | TestByDefaultAHeldWriteWaitsOutABurstAndThenTheQueueIsKeptShort and TestAYoungWriteInTheLineHidesNoOverdueOne wait half and a quarter of a timeout longer, within the promise. TestOverloadIsServedOrRefusedWithinTwoTimeouts holds that end to end again. |
| The reversed test | Right: the bar now asks that caught writes commit. |
| `pending` and `forwarded` | The same 20,000 holds are timed, against the same limit, and all must commit. Only the precondition changed, so they now test the client's queue and no longer 20,000 at a node. The two end-to-end tests that journal 95 names, and the audit's `pending`, still do that. |
| TestARefusedReadIsNotGivenAnothersValue (not in that table) | **Changed here.** It overloaded its node only if a round's reads happened to arrive in several batches, and had begun to fail. It now sends twenty times the reads, and requires `ErrOverloaded`, where any error would do. Its node, and that of TestARefusedRequestIsNotGivenAnothersError, answers half as often. |
| Tests that no longer require that some writes wait | They judge as many writes as before. |

**TestALeaderIsNotDeposedForAnsweringSeatMaps** fails when its 25 nodes share four cores with other work: once in five runs on a busy machine, and twice in two beside eight busy loops.
The leader's process was then kept from a core for 0.06 to 0.41 s in all, and its peers suspect after 20 ms. In one of those runs a leader was replaced before the first read. So it is the machine, and not credit. The test is unchanged, and needs its cores to itself.
