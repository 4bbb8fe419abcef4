# 125. A hot group, again

One group's leader works on one thread. For a write, deciding is 35% of that thread's time, applying 21, taking the proposal 12, answering 8 and sending 9. No line has over 4%. The method is in [123](123-checks-answered-on-arrival.md).

| Change | Result |
|---|---|
| **A further loop after 0.5 ms of backlog, not 2** | The mix from 710,000 a second to 880,000. Writes alone from 183,000 to 187,000. |
| **Prefetching requests and IDs; an applied layer of the overlay is emptied at once** | The shard's time for a write from 3.6 µs to 3.1, on one node of a busy Xeon. With five nodes there, nothing showed. |
| **Answers leave before the next batch is proposed; a write's buffer and a whole entry are prefetched** | Not measured singly, but the last saves about 1% of a bulk load. |
| All of those, with profile-guided compilation, in a quieter sitting | The mix 1,086,000; writes 270,000. |
| …and a flush after every 256 requests | 1,095,000 and 274,000: nothing. |
| …and loops locked to threads, each preferring its tasks | Writes 305,000. Only the preference was kept ([124](124-the-pace-by-load.md)). |

7ce2934a does 741,000 to 816,000, and 215,000 to 232,000 writes. The closed loops were not run again on the final build. `on-sale` was, for the first 3 s, three times in turn:

| ms | 7ce2934a | Now | Bar |
|---|---|---|---|
| Write median | 18.6; 15.3; 14.8 | 8.2; 7.5; 7.5 | |
| Write p99 | 101; 78; 92 | 23; 24; 20 | 10 |
| Cores | 7.7; 7.4; 7.2 | 8.8; 8.4; 8.2 | |

**All three bars are missed.** The bottleneck is still that thread. Deciding reads the state that applying changes, so two threads would need a state that can be read while it is written. That was not built.

No test was changed.
