# dates-1. The proxy said `UNKNOWN` to thousands of holds, with no fault

**Found by** a model that tested the fix of [gateway-5](gateway-5-a-pipelines-timeouts-added-up.md), which made it far worse.

**How it showed.** 16 clients each sent 20,000 holds at once, on two cores. Up to 12,283 got `UNKNOWN`, in every run. d0d74786 gave 989, in one run of seven.

**Cause.** A batch could begin with 156 ms left. Under that load, a round and its cancellation took longer.

**Fix.** A batch begins only if it has four times as long as the slowest round of the last second, up to half the timeout. Otherwise it is refused, which is definite.

| Tried | `UNKNOWN`s in each run |
|---|---|
| Begin as before, and give each batch half a timeout | 1,922, 3,526 and 269. A pipeline could also outlast a library's 3 s. |
| Begin nothing in the last three eighths | 0, 0 and 0. But that refuses what a quick cluster could serve. |
| **By the rounds' time** | 2, 0, 0 and 0. The rest is [K38](../../docs/known-issues.md). |

**Test.** TestNoBatchBeginsWithoutTimeForARoundAndItsCancellation fails without the fix.
