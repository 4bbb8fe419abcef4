# 510. The node decides

**The problem.** Each Go client guessed at a node's queue from its own few answers. Among hundreds of clients, windows fell to a request or two, and had to be earned again after every stall.
[505](505-the-smallest-repair.md) repairs those windows. This entry is the other design, built beside it. **It was not kept,** and [its patch](patches/510-the-node-decides.patch) has the code and the tests that are named here.

## The design

| Part | Rule | Where |
|---|---|---|
| The queue | The core holds what it serves in 125 ms, or 62 in an overload, and keeps most of its usual rate however slow answers are. The rest waits by group, confirms and resends first. After 175 ms it is refused. | `flow.Queue`, `front/queue.go` |
| The grant | It is generous while no queue stands. Otherwise it is a span of service, and one span for the whole node follows the queue. Confirms have a second grant. | `flow.Granter`, `front/grant.go` |
| The gap | It has lost its cap of 50 ms, and grows at a node that is slow to read. | `flow.Gap` |
| The overload | [511](511-a-shortage-is-waited-out.md) | `flow.Judge` |

The client has lost its earned window, the shares that moved with a group, the gift to a new leader, the borrowed allowance, the overdraft and the linger for a queue.
**It still estimates in two cases:** at a node of b01ab46a, and when answers are 400 ms later than the node accounts for, as behind a full link towards it. The node keeps its governor for other connections and for b01ab46a's clients. So the design adds more code than it removes.

## What failed on the way

Five nodes shared one core of a noisy machine, and 470 clients offered one group 100,000 calls a second. These are single runs.

| Tried | What happened |
|---|---|
| A generous grant of 262,144 over the connections that were lately served | A slow node served few, so each got more. Rounds took 5 s, and 24,583 confirms timed out. It is now 32,768 a processor over all open connections, and lapses after a second. |
| Resends that were overdue went to the core | They waited there for the origin's credit, and every later write behind them: 2,000 cost a second. They are now refused. |
| Unread input counted only beyond a cost of 128 for each connection | Input stayed unread for 2 s. It now counts as far as requests take more time than visits. |
| One grant for all requests | The slowest confirm took 6 s, against 3.5 with two. |
| 20 ms for reading in every round | 9,700 were served a second, against 23,700. The machine was too noisy to trust that. |
| A span for each connection | In the model, each met the queue at its own phase, and shares drifted to a third of equal. |
| In an overload, the core kept only a third of its best rate | On 15 servers, requests take 150 ms in a silent zone whatever the core holds. The overload fed itself, and 2.1 million calls were refused, against 98,000. It now keeps four fifths of its usual rate. |
| A gap of twice the time unread, up to 200 µs a client | In the model, with 2,000 clients: 33,600 a second, against 41,000. |

## Beside the repair

A quiet 32-core machine ran `compare/overload.sh` with its short cases: five nodes on one core, eight cases at once. The repair is a0930a41. The capacities were fixed beforehand, at 16,000 a second for 470 clients, which is more than these nodes mostly served.
Each cell has two runs. The case with 2,000 clients did not end within the 45 s that were allowed, with either build. No run had an `Unknown`, or refused a confirm.

| | The repair | The node decides |
|---|---|---|
| 80% with a kill: refused | 7,601; 8 | 0; 0 |
| Three times, one hot group: served, % | no result; 145 | 179; 196 |
| Ten times: served, %; usual again after, s | 62, 52; 4.5, 2.5 | 71, 69; 1.5, 1.5 |
| Three times, 4 clients: likewise | 36, 61; 5, 3 | 58, 68; 5, 5 |
| Three times, a full link: served, %; slowest verdict, s | 105, 97; 2.1, 2.4 | 88, 91; 5.9, 4.2 |
| Three times, a kill: served, %; usual again after, s | 43, 56; 4, 3 | 57, 66; 1, 1 |
| …late verdicts of held writes; the last, ms | 9, 66; 474, 564 | 144, 38; 888, 784 |
| Three times, a freeze: likewise | 0, 6; 383, 409 | 19, 72; 505, 738 |
| Leaders deposed, in all | 5 | 1 |
| `pending`; `pending-sale`: the last, ms (one run) | 178; 141 | 161; 175 |
| `470`; `peak`, thousands a second (one run) | 1,150; 3,115 | 1,066; 2,573 |

An earlier pair had 946 and 3,047 against 881 and 2,618. In both pairs the host withheld 1.6 cores from this design's `peak`, and 0.1 from the other's. A profile shows the new code at under 1%, so **that loss is not explained.**

**So it serves more and recovers sooner, and its verdicts are later.** A generous grant lets a surge's first second into the sockets, where a question waits behind it, and the queue and the longer gap add to every attempt.

## Why the repair was kept

The two ran in turn on 15 servers: 2.4 million operations a second from 470 clients, with a crash and then a silent zone. In the last two pairs, a survivor of the hottest cell lost 55% of its time to its host.

| Thousands refused | The repair | The node decides |
|---|--:|--:|
| The first builds of both | 98 | 2,116 |
| …offered 4.2 million a second, with no fault | 0 | 2,013 |
| The later builds: in the silent zone | 447; 940 | 1,595; 2,281 |
| …its slowest verdict, s | 5.4; 3.0 | 2.1; 5.8 |
| …offered 4.8 million a second, with no fault | 2,070 | 2,398 |

It refused more in every pair, and has 570 more lines. It is the better design in a surge on starved nodes, so the choice is for the main job.

## The model

The fleet now has the queue and the grants, and a cost for each visit to a connection, with the gap. With the same visits, 626331d8's windows served 2,000 clients 25% of the bottleneck, and this design 34%. With 470 both served 44%, so the model shows only a part of the collapse.

## Tests that changed

| Test | Now |
|---|---|
| TestAGroupTakesItsShareOfTheWindowToAnotherNode, TestANewLeaderThatShedsIsTrustedNoLonger | TestANewLeaderGetsAllThatItGrantsAtOnce |
| TestConfirmsThatHaveWaitedPassTheWindow; TestAClientTrustsAnIdleNodeNoMoreThanTheOneThatItLeaves | TestConfirmsHaveAGrantOfTheirOwn; TestAnOldGrantCountsForLittle |
| TestAConnectionLingersLongerForANodeThatHasAQueue | TestANodeThatIsSlowToReadNamesALongerGap |
| TestANodeTakesTheSharesThatItHasAssured | TestANodeWithSlowPeersKeepsServing. **It is weaker:** it allowed no shed, and now allows half as many as are served, of new work only. |
| TestAHoldThatWasTurnedAwayDoesNotGoFirst | Renamed. Such a hold goes after confirms, and before new work. |
| TestANewLeaderThatShedsABacklogIsNotOverloaded | It no longer requires that something is shed. |
| Three stories in which an answer earned a second place | It frees one. The order is the same. |
| The tests in `packets_test.go` | Their limits are the same. A packet now costs when it is read, and clients keep the gap. |
| TestTheGapFollowsTheStayAndTheCrowd | 5,000 clients get 500 ms, and not 50. |
