# 194. Fewer misses in the state

On four cores, applying takes 12% of the servers' time, a leader's decisions 4%, reading keys 4% and snapshots 1%. No line has over 1.3%, and one binary's cost varies by 30% from run to run.

So **each of the five nodes ran another build**, under `perf record`. All apply the same writes at the same moment. Leaders' shares differ, so decisions and reads are divided by the node's time in the RESP parser. That ratio itself falls as the share rises, so it is rough.
The sale had 5M keys, on 32 EPYC cores. Each cell has two runs, between which the builds changed places. Each row includes those above it.

| | Applying, samples | Snapshots, samples | Deciding | Reading keys |
|---|---|---|---|---|
| Before | 4,732; 4,622 | 465; 334 | 4.7; 4.3 | 6.4; 5.5 |
| **An index's directory holds its segments,** not pointers to them | 4,665; 4,442 | 450; 278 | 3.9; 4.1 | 5.1; 4.6 |
| Slots and records are prefetched for writing (dc2d5b64) | 4,735; 4,617 | 439; 333 | 4.4; 3.8 | 5.5; 4.8 |
| **Three changes, listed below** | 4,566; 4,394 | 300; 257 | 3.6; 3.9 | 4.3; 5.3 |
| **The first lines of a batch's records are asked for together** | 4,559; 4,316 | 319; 261 | 3.6; 3.4 | 4.7; 4.7 |

Each of the three changes shows in another column:

- Applying: the earliest timer is kept at hand, nothing searches for absent brief IDs, and the record that will fill a hole is prefetched with its slot.
- Snapshots: headers are prefetched ahead of the cursor, and outcomes are copied a page at a time.
- Deciding: a leader's pending keys and IDs use our index, not Go's maps.

So applying costs 4 to 7% less, and the others about a fifth. **That is only 2 to 3% of the servers' time,** which no whole run can show.

Prefetching for writing gained nothing, here or on the Xeon, and was removed. We had guessed that a store often paid for a second miss.
Reusing the memory of the log's tail gained nothing either (238 and 294 samples without, 268 and 301 with), and was not kept.

Two changes for bulk loads were too small to measure alone: a shard's snapshots share one buffer, and the smallest indexes triple. A heap that may grow 5 or 13 times between collections did not speed up a load.

No test was changed. The simulator's digest of 100 seeds is the same before and after.
