# 348. Regions under a real sale

**Problem.** At a light load, five replicas as 2, 2 and 1 lost and refused nothing with a region, and three near with two far lost the last 18 to 63 ms.
Those runs had no proxy, no backlog and no narrow link. The question was what the two layouts may promise.

**Method.** Each region is a network namespace, with a limit on its link and a delay to each other. A recorded sale by the Go client runs at 2,000 operations a second.
A proxy takes 25,000 holds on 100 connections. After the 5,000th answer the region is frozen, cut off and killed, so no connection to it is closed.
Each verdict is then compared with its seat, and `verdict check` judges the sale. Where the gateways die too, the sale is only load, and each hold is compared with the restored cluster and sent again.
[The manual](../docs/regions.md#measured) has the figures.

**What it showed.**

- No answer was false, and none was `unknown` while a majority was left. No code needed mending for that.
- **The guess that three near and two far lose about one trip was wrong.** The near nodes commit at their own pace. In one run at 100 Mbit/s, the far region had 616 of 5,343 acknowledged holds. The oldest lost one was 85 ms to 1.8 s old, and only because the burst was short.
- **"Nothing refused" was wrong too.** After the election, 20,000 holds must cross the link twice, which is 123 Mbit. The proxy cancels what cannot begin within two election timeouts, as it should.
- At 20 Mbit/s the last verdict came up to 5.4 s after the death, which misses the promise. That is [the known case](bugs/history-13-late-verdicts-with-many-holds-pending.md) of a full link. At 100 Mbit/s it came within 1.9 s of the death; the election was not timed, so those runs do not show that the promise held.

| For the far region's lag (argued) | Result |
|---|---|
| Hold writes back while it lags | The far region's outage would then stop the sale, or the bound would lapse just when it matters. |
| Wait for one far replica | That is the latency of 2, 2 and 1, which also fails over by itself. |
| **Say that it has no bound, and name the metric** | Chosen. |

The tests judge answers and only log times. By default they use an election timeout of 2 s, so that a busy machine cannot decide them.
