# 263. Where the table of overload stands

**It does not hold yet.** The results of ea40ab54, [since replaced](304-the-table-of-overload.md), have three runs of eleven rows. No row has five, and the other rows were not run on this build.

| Target | |
|---|---|
| Nothing refused at 80% | Met in eleven runs of eighteen. The worst refused 1,010 calls, where 1b9dac7c's worst refused 33,633. Jitter with 470 clients missed every time, and 1b9dac7c did better there. |
| 90% served, confirms, the median refusal, usual again | Met in all fifteen surges. |
| No less served than 1b9dac7c | Met in eleven of twelve runs with hundreds of clients. Missed with four: [a longer target](262-full-links-and-moving-homes.md#a-surge-from-four-clients) nearly closes the gap, and fails the model's tests. |
| No late verdict | Met with four clients. Missed once in three with 200, and always with 470 and on a full link. With 470, 1b9dac7c had none: we serve half as much again, from a longer queue. [262](262-full-links-and-moving-homes.md) has the designs that were measured. |

**The closed loop understates capacity.** Surges serve up to 2.9 times its rate. It is measured for two seconds, after a warm-up of one. So "80%" is an easier load than it sounds, for both builds.

## On a host that withholds time

A sitting just before had the same cases, on ff4b0eec. The host withheld 250 to 620 core-seconds of each minute, and the generator lagged by seconds in most surges. One run each:

| | 1b9dac7c | The window |
|---|---|---|
| Closed loop, thousands: 200 clients; 470; 470 on three cores; 16 KiB | 113; 44; 36; 10 | 89; 61; **17; 3** |
| Refused at 80%, 200 clients: a kill; a pause; jitter | 0; 7,971; 2,250 | **73,126**; 147; **10,357** |
| …470 clients | 1,700; 295; 4 | 90; 0; 0 |

My guess is that a node reports its host's stalls as a queue, and the windows collapse. Five servers showed something like it. It was not traced.

## Next

- A small client proves an overload from about 150 calls, which a slow spell can also leave. The node could pool its clients' backlogs, and decide for all.
- The model's tests of thin clients pass narrowly: a shift of a few milliseconds in the ticks made one refuse 25 calls.
