# 258. Failovers after the work on packets and rounds

No failover may get slower for the sake of speed. `verdict bench faults kill=1s freeze=1s --count 3` ran for both builds in turn, three times, on a quiet 32-core machine. The new build is efe93a6c.

| The slowest write of three faults, ms | 1b9dac7c | Now |
|---|---|---|
| 700,000 a second from a few clients: a kill | 49; 34; 37 | 38; 39; 33 |
| …a freeze | 78; 61; 67 | 70; 67; 72 |
| 200,000 a second from 470 clients: a kill | not measured | **124; 112; 97** |
| …a freeze | not measured | **141; 106; 120** |

With few clients the builds are equal. With 470, which use homes, a failover takes two to three times as long, and misses the bench's target. The cause is not known.
The old build's generator ran about 20 s behind with those clients, also without a fault, so its figures say nothing.
