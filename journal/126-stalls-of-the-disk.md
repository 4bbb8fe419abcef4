# 126. Stalls of the disk, and where the peak stands

## What stalls

A trial build recorded every task, wait, sync and pause of collection over a few milliseconds. With 5M keys, the longest were syncs of 54 to 65 ms, on several nodes at once. Collection and the snapshots' scans were not among them.

One cause is ours. A bulk load leaves the log far over its budget, and the spare segments were then removed four at a time. The file system discards freed blocks, and every sync waits for that.

| Freeing files of 16 MiB beside a log | Slowest sync, ms |
|---|---|
| Four at a time | 9.4; 14.3 |
| One at a time | 5.0; 5.2 |
| **A MiB at a time, as old snapshots are** | 1.2; 3.9 |

One node with 40,000 writes a second of 2,000 bytes, after loading 1.2 GB, on a disk that other work shared: write p99 was 20.2, 12.1 and 11.5 ms before. After, it was 11.6 and 9.2,
and **in the third run over 1% of the writes were not served**. That run's details were not kept, and its cause is unknown. Two more runs, made to find it, had 10.8 and 9.0 and served every write.

**We guessed that this was the tail with 5M keys. It was not, or not alone:** the runs below have the change. Loading writes about 20 GB in a quarter of a minute, and the first snapshots follow in the measured time.
We take the virtual disk's host to be behind then, but have not shown it. Holding snapshots back while syncs are slow is the next thing to try.

## Where it stands

Three runs in turn on 32 cores. The closed loop is 8 s long, and begins 3 s after the loading.

| | 7ce2934a | Now | Aim |
|---|---|---|---|
| Closed loop of 20,000 with 5M keys: thousands a second | 1,219; 1,056; 1,496 | 1,576; 1,245; 1,535 | 2,000 |
| …for a server core-second | 93; 104; 114 | 113; 126; 143 | 175 |
| …read median, ms | 12.9; 12.4; 12.6 | 9.5; 8.4; 8.6 | |
| …write median | 22; 25; 15 | 17; 36; 30 | |
| …write p99 | 179; 387; 33 | 122; 212; 81 | |
| …bytes a write on each disk, with the loading's snapshots | 454; 455; 440 | 419; 429; 416 | |
| 2.4M offered for 3 s, 500,000 keys: write p99 | not run | 42; 34; 28 | 25 |
| …thousands for a server core-second | | 150; 166; 165 | 250 |
| 240,000 a second: cores | 5.9; 5.6; 5.9 | 5.3; 6.1; 5.2 | 4 |
| …write p99 | 15.6; 14.5; 14.3 | 11.7; 11.6; 12.0 | 6 |

**Every aim is missed.** With 5M keys, writes that wait for the disk hold the loop's places; its best seconds did 1.75M. In the third pair the old build had no stalls and the new one did, which is not explained.
The bar of 280 bytes needs a run of a minute, which was not made.

## A start

0.9 GB of keys took 1.1 to 1.2 s to open on four cores, and 3.2 s of processor time, of which growing the indexes is 22%.
Loading four more snapshots than there are processors took the whole start from 1.21-1.47 s to 1.11-1.26, and is kept. Prefetching the next key's slot gave 1.12-1.22, which is no more, and was dropped. The bar of 1 s for a GB is missed.

No test was changed.
