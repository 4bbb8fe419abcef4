# 409. The sale of an hour

**The question,** written before the run. With the default retention, the highest rate that a 32-core machine and its disk hold, 300 clients, an archive, carts, a waiting room and a fault each minute, are memory, disk and p99 flat after the first ten minutes? And what does the brief's rate then need of memory and disk?

The run takes all cores of a machine for an hour, so it borrows one machine that runs nothing else. [Entry 368](368-the-sale-of-an-hour.md) has the harness.

**The answer:** disk is flat. Memory and p99 were level before and after a long overload by the host, but not across it, so the run [missed four targets](../results/hour.md). No answer was wrong. It was the only run.

## The rate

A trial of 36 s at 700,000 operations a second left a sixth of the machine idle, but fell 2.2 s behind after a fault. The hour ran at 600,000, which left 22%. Nothing between them was tried.

Entry 368 had guessed 21 GB for the nodes and 10 for the archive, and the disk had 24. So the archive went to memory, by the new flag `--archive-dir`. **Both guesses were twice too high:** the short runs had mostly measured the logs, which do not grow with the data.

## What was not flat

**The tail.** Until minute 22 the host withheld 1 to 8% of the machine, and 19 minutes had a write p99 of 38 to 125 ms. Three had about 600, and I did not find why. In minutes 23 and 24 the host withheld up to 71%, and afterwards 16 to 40%.
The sale fell 104 s behind. That is far more than the generator may have in flight, so most of that queue was the generator's own. The harness does not say whether the unserved operations were dropped by the generator, or failed.
The backlog was gone by minute 34, with a fault each minute and no help. The median p99 was then 179 ms for thirteen minutes, and 197 for the last fourteen.

**One node's memory.** These are MiB of `n1`, from its metrics, just before each minute's end.

| Minute | 6 | 11 | 22 | 32 | 40 | 52 | 56 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Data, as the node counts it | 1,397 | 1,405 | 1,427 | 1,660 | 1,440 | 1,451 | 1,459 |
| Resident outside Go's heap | 1,652 | 1,704 | 1,758 | 2,029 | 2,031 | 2,033 | 2,034 |
| Go's own | 320 | 517 | 384 | 813 | 657 | 742 | 572 |
| Thousands of keys | 626 | 677 | 807 | 821 | 879 | 959 | 996 |

- **The arena keeps its highest mark.** Catching up put more writes into one retention period, so the outcomes took 220 MiB more for a while. The arena gives back only whole empty regions of 32 MiB, and it gave back none. That is about three quarters of the rise.
- **Go's heap was larger on the slow host.** Of the 133 MB by which two profiles differ, most are entries and messages in flight.
- **Carts' notes grow by design,** for a week: 370,000 keys and 62 MiB in 50 minutes. With three notes to a cart, that is about 500 bytes for each.
- **A slow leak is not ruled out.** From minute 11 to 22 the arena grew by 54 MiB, and the data by 22. After the overload, its spare room would have hidden such growth.

Nothing was changed. The node stayed a quarter below the manual's rule of twice the data plus 1 GiB. Giving back the arena's gaps would split the huge pages that make a killed node's sockets close soon, and the next surge needs that room again.

**The shop sold 32 shows, and not 60.** A show waits for the deletion of the one before the last, and `delete --match` scans every key twice (entry 368). So carts averaged 44 a second, and not 120.

## What the brief's rate needs

| For a node | Measured, at 100,000 writes a second | The manual's rule |
|---|---|---|
| An outcome | 41 bytes | 48 |
| Memory, with 1.4 GiB of data | 2.4 GiB; at most 2.8 | 3.8 |
| Disk | 1.9 GiB; at most 2.1 | 7.6, which the disk limit demands |
| Bytes written for each byte of the log | 1.9 | 1.3 to 2 |

So the rules hold, and stay. For 400,000 writes a second and 20 GB of keys, they give each of five nodes 69 GB of memory and 138 GB of disk, each of 15 nodes 24 and 47, and each of 320 nodes 2.2 and 4.3.
That is computed: this run's data was mostly outcomes, and the brief's is mostly keys. The manual lacked the archive, which [stores 150 bytes a write](245-a-continuous-backup.md), or 216 GB an hour at that rate.
