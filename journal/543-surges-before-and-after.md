# 543. Surges and cuts, before and after

[540](540-a-shortage-is-waited-out.md) to [542](542-a-new-leader-takes-the-backlog.md) must cost a real surge nothing. These ran in turn on six cores of a very busy machine. *Before* is 8207c7f8. No answer was wrong.

| | Before | Now |
|---|---|---|
| `short-10C-470c`: served, %; slowest verdict, ms; usual again after, s | 144; 1,032; 0.5 | 169; 1,000; 3 |
| `short-3C-200c-link`: likewise | 122; 4,116; 0.5 | 120; 4,286; 0.5 |
| `short-busy-kill-470c` | met | met |
| `short-3C-kill-470c`, three runs: served, % | 149, 201, 139 | 165, 137, 132 |
| …writes with a late verdict | 1, 37, 0 | **59, 2, 21** |
| …the writes' p99 before the surge, ms | 171, 229, 141 | **383, 371, 545** |
| surge-1's script: `Unknown`; the slowest confirm, s | 877; 13.0 | 0; 7.3 |
| surge-5's script: well again after, s; elections | 2; 11 | 3; **35** |

In surge-1's first run, builds were running beside it and the generator lagged by 7 s. Both runs are far worse than [505](505-the-smallest-repair.md)'s, so they show only that this machine was starved.

**The bold figures may be a real cost.** Those nodes are near their capacity before the surge, which is where [541](541-slack-for-a-steady-load.md)'s slack lengthens a queue. They need a quiet machine.
After these runs, a node that was overloaded in the last 2 s ceased to take a backlog. That was not measured.

One build then ran `surge-kill=3s` with and without the slack alone, three times each.

| | Without | With |
|---|---|---|
| The writes' p99 before the surge, ms | 223, 803, 80 | 272, 330, 79 |
| Writes that were open at the election, and late | 8, 1, 6 | **76, 96, 1** |
| Elections | 12, 12, 13 | **28, 13, 19** |

So the p99 was the machine's doing. The late verdicts are not explained: by design a surge's client has no slack after its first 90 ms.

## Cuts with many clients

[515](515-one-home-whatever-happens.md) found `cut-clients` and `cut-peers` slower than before. They ran again, with 120 clients that use homes and 30,000 calls a second.

| The slowest write of four cuts, ms | 626331d8 | Now |
|---|---|---|
| `cut-clients` | 35, 16, 35, 13 | 37, 40, 37, 62 |
| `cut-peers` | 53, 56, 154, 46 | 56, 50, 44, 53 |

So `cut-peers` is as it was, and `cut-clients` takes about 20 ms more. The 189 ms did not come again. It would fit a client that has lately pinged in vain: that waits up to its turn, 120 ms here, before the ping and again after it.
That is what [501](501-a-crowd-waits-its-turn.md) pays for surviving a surge, and it was left.
