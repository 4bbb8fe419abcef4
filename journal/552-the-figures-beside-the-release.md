# 552. The figures beside the release

928f0d46 and b01ab46a ran in turn on a quiet 32-core machine. [The results](../results/current.md) have the figures. Many clients gain, and **two loads lose. Neither loss is traced to a commit.**

| Thousands a second | b01ab46a | 928f0d46 | To repeat it |
|---|---|---|---|
| The peak, from few clients | 2,913; 3,547; 3,522 | 3,180; 3,184; 3,126 | `results/current/measure.py ./verdict peak` |
| Loading keys on ordinary connections | 206; 208; 203 | 158; 171; 162 | `results/callers/run.py OLD NEW --jobs load` |

At the peak, the servers and the generator each take about a tenth more time for an operation. Each build had its own generator, and the new one has [fewer threads](545-where-a-read-waits.md).
Run the new nodes with the old generator first. We tried that, but allowed it too little time to finish.

The loss in loading seems to have come after 626331d8. On four noisy cores, a cluster's second load ran at 71 and 72 thousand keys a second with b01ab46a, 77 and 66 with 626331d8, and 52 twice with a6a4d1e8.

## Not measured

- `valkey-benchmark` at a node and at the proxy. Our command kept only the last lines of the output.
- Valkey and the first version. `compare` did not build in the time that we allowed.
- Runs of a minute, transactions, seat maps, `SCAN` and backups.
- Whether the slack makes verdicts late. [543](543-surges-before-and-after.md)'s question stays open.

On eight quieter cores, loading then showed no loss against 626331d8: 158,000 and 172,000 keys a second, against 169,000 and 171,000. Undoing the earlier gathering, the rests between huge pages, or the heartbeats' wait gained nothing.
So the loss against b01ab46a may be older than this work. It is still not traced.
