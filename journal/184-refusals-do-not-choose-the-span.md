# 184. Refusals do not choose the span

## The problem

[On 320 machines](182-the-sale-on-320-machines.md), clients refused 5.5% of the sale with no fault. A client that refused a ninth took a span of 35 ms. If its rounds were longer for any reason, its credit fell to the allowance, so it went on refusing.

Three nodes show it, behind a relay whose delay begins after the client has connected, and changes every 50 ms. One client offers 20,000 calls a second to one group; a fifth are writes of 4 KB. A surge fills half of the fourth second.
These are single runs, and give the calls that were refused in the ninth second.

| The client's span | 110 ms ± 30% | 160 ± 30% | 160 ± 50% | 220 ± 50% |
|---|--:|--:|--:|--:|
| A. As before | 13,069 | 15,123 | 15,844 | 17,548 |
| B. Always the node's | 0 | 0 | 6,309 | 11,804 |
| C. As B, but 1.5 rounds, up to 200 ms, if the node has no queue and the client does not refuse | | | 0, 0 | 15,046, 13,369 |
| The same, up to 300 ms | | | 0 | 0 |
| **D. As C with 200 ms, whether or not it refuses** | 0 | 0 | 0 | 0 |

## Why the short span could go

It was there for a queue that the node cannot see. A traced build showed that nodes which are short of processor time do see theirs: in surges on one core, requests stayed 83 to 135 ms by the nodes' count, which weighs writes more, and took 57 to 88 by the clients'. The nodes had shortened the span to between 53 and 77 ms themselves.

The model gives what each rule costs at 3 C, with 4 and 200 clients. For this table its nodes knew that their senders refuse.

| | The longest queue, ms | The last verdict after an election | The queue, if the node sees none of it | The last verdict then |
|---|---|---|---|---|
| A | 105, 68 | 231, 139 | 122, 68 | 149, 112 |
| B | 194, 122 | 199, 123 | 235, 188 | 300, 284 |
| C, up to 300 ms | 193, 120 | 216, 147 | 243, 168 | 285, 295 |
| **D** | 196, 119 | 219, 159 | 315, 288 | 393, **446** |
| D, with two rounds, up to 300 ms | 194, 123 | 197, 152 | 446, 285 | 609, 464 |

## On 32 cores

Five nodes had four cores, and three cases ran side by side. Each cell has six runs; B's five always came last in their series. C was measured once, in a noisy moment, and was too low for four clients.

| | A | B | D | D, and the node aims for 60 ms in place of 75 |
|---|---|---|---|---|
| 3 C and a kill, 4 clients: the last verdict, ms | 394 to 720 | 141 to 390 | 187 to 478 | 272 to 535 |
| …the generator's own delay, ms | 150 to 581 | 59 to 371 | 14 to 258 | 132 to 308 |
| …usual again, s | 0.3 to **2.8** | 0 to 0.4 | 0.2 to 0.5 | 0.2 to 0.7 |
| 0.7 C and a kill, 200 clients: refused | 1,836, 25, 795, 0, 1, 0 | | 9, 0, 0, 0, 0, 0 | 1, 0, 0, 0, 0, 0 |

So the short span bought no earlier verdicts. Surges with 200 clients ranked nothing: their generator had eight cores, and was 0.6 to 3.6 s behind.

## The decision

D. No refusal changes the span, so a load has one stable state. C has the old loop again, at longer rounds. The slack of cfe3dad6 is at best B on a slow network, and needs a third number in the push.

**Its price is a full link.** A client cannot tell that from a slow network, so the link's queue grows to about 300 ms in a lasting overload. That is why the span stops at 200 ms.

With every link overloaded for 5 s (`hot-link` at 20,000 a second, before leaders are balanced), four runs each refused 18,000 to 45,000 with A, 0 to 38,000 with B, and 16,000 to 54,000 with D. Where the links have room (60,000 a second, balanced), A and D refused nothing in three runs.

**What we overlooked.** A write waits four spans for credit, so a64d9385 let a refusal take 800 ms, where the guarantees say 500. The wait now leaves out what a slow network adds. All figures here are from before that.
With a wait of 500 ms, the two slowest relays again had no refusal from two seconds after the surge. A new client still refuses in its first one to three seconds there, while its credit doubles.

**On machines,** the hottest group alone had 96 clients, 406,000 calls a second and rounds of 60 to 125 ms. After a stall of 2 s, 72943cd1 refused 30% for the remaining 28 s, with spans of 47 ms. a64d9385 refused nothing after a second. That is one pair of runs.

## Tests that changed

The model in `fleet_test.go` can delay answers without the least round trip showing it.
