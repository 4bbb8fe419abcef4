# 251. After a cut, the lanes return together

**Problem.** When a cut healed, writes at the node that had been cut off waited up to 330 ms more, on an idle machine. An election in that time had little left of its 400 ms.

**Cause.** A silent lane dialled every 200 ms, each lane and direction by its own clock. A write needs four of them. And a forward that left
once the control lane was back was dropped by a data lane that was not, and was repeated only after 100 or 200 ms.

## Options

A model that studied slow tails had tried short dials in every lane, every 45 ms. That took the median from about 125 ms to 40, but one cut in twelve still cost 220: the dropped forward.

What is built has three parts:

1. **Probe.** Only the control lane to a neighbour makes short dials, every 25 ms, while that machine does not answer.
2. **Wake.** A new control connection in either direction, or a beat on a silent one, makes all silent lanes to that node dial at once.
3. **Hold.** During that one dial, a stalled lane keeps its frames for the new connection.

One node of five was cut off for 2 s, twelve times, and got ten writes as the cut was lifted. The table has the slowest of the ten, in ms: the median of the twelve cuts, and the worst.
The five builds ran at the same time on three cores of a busy machine, three times.

| | Median | Worst |
|---|---|---|
| 1b9dac7c | 159; 190; 140 | 225; 345; 521 |
| **All three parts** | 61; 84; 58 | **83; 130; 71** |
| Without the hold | 58; 47; 59 | 122; 176; 281 |
| Without the probe | 95; 61; 57 | 267; 117; 158 |
| Without the wake, and so without the hold | 270; 287; 303 | 379; 340; 551 |

With only two builds on those cores, the worst cuts took 514 ms and 24.

**The probe alone does harm.** The node then hears of leaders long before it can reach them, and 6 of 360 writes did not commit. The wake gives most of the gain, and the other two cut the tail.

## Rejected

- **Giving up the old connection at the wake,** so that frames queue as they do before a first dial, needs no buffer. But a firewall may pass old connections and refuse new ones.
  A working lane would then be lost, and its close would tell the peer that this node had died.
- **Rewinding the origin when its data lane returns** mends forwards alone. Answers and entries are dropped in the same way.

**Cost.** Forty SYNs a second to each neighbour that does not answer, with at most eight sockets open for them. A starved node of a large cluster makes none. This has not run on many machines.
