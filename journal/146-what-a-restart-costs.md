# What a restart costs

**The problem.** In [entry 130](130-rolling-upgrades.md), a rolling upgrade more than doubled a write's p99. The suspects were the handover, the clients' rerouting, and leaders that return to a cold node.

**It is mostly none of them: the starting process takes the cores that the other nodes are using.** It reads its folder for about 170 ms, and then catches up.
`results/upgrade/measure.py` now lists writes by the step in which they were due. On four shared cores, about three quarters of the slowest were due while a node started, when it leads nothing.
No leader returns during the procedure, since placement is paused.

The p99 of settling a write, in ms, as quiet → upgrade. Each upgrade is nine restarts in about 4 s. No call failed.

| | 1 | 2 | 3 |
|---|---|---|---|
| From 7ce2934a, all on four cores | 9.7 → 27.6 | 11.1 → 25.7 | 13.7 → 25.2 |
| **From 7ce2934a, on 32 quiet cores** | 12.0 → 8.8 | 8.3 → 7.9 | 11.2 → 8.6 |
| The same, before the change below | 65.5 → 9.8 | 6.7 → 7.4 | 8.6 → 8.8 |
| One release, folders in memory, all on four cores | 8.9 → 18.9 | 6.8 → 20.0 | 7.7 → 17.7 |
| The same, but the starting node and the operator's commands keep to one of the four | 8.4 → 11.1 | 8.1 → 11.9 | 7.2 → 18.6 |

The 65.5 is one stall of 84 ms, whose cause is not known. With cores enough, even the worst upgrade is 1.5 times the best quiet run, so the target of two is met, and was before.
On four cores that five nodes and the load share, it is still missed, at 1.8 to 2.8 times.

## Two changes that were tried

A profile of a node that was not restarting showed 23% of its time in decoding reports. The controller kept its quick pace for as long as a node was recovering, although it was paused and could take no step.
The other idea was to spread a stopping node's handovers over eight ticks, by the group's number.

| p99, restarting within one release | Four cores, folders in memory | 32 cores | Of those, while a node stops |
|---|---|---|---|
| Before | 18.9, 20.0, 17.7 | 12.0, 7.7, 9.4 | 9.1, 8.7, 11.1 |
| **A paused controller keeps its slow pace** | 19.8, 15.9, 16.8 | 10.0, 8.3, 8.8 | 11.1, 11.3, 9.0 |
| And handovers are spread | 17.3, 14.4, 16.0 | 7.3, 7.0, 8.1 | 6.0, 7.7, 4.9 |

The first is kept because it removes useless work; its gain in p99 is within the noise.
The second looks better, but a stop takes four to five times as long, so the delayed writes are counted among more that were not. On 32 cores the slowest write took 15 to 20 ms, against 16 to 21.
That did not seem worth a change to the core. It was this, at the top of `handOver`: `if r.w.Unfit && (r.ticks+int(r.group))%8 != 0 { return }`.

No test was changed.
