# 106. No copy of a large batch

## The problem

Since [S14](bugs/S14-zeros-passed-for-a-torn-tail.md) every batch went to the log and, beside it, to `log/end`. Zeros over the last batch can leave the very bytes of a shorter log, so only a second place can show them.
The copy doubled the log's bytes. At d6876b1 that was 550 of the 1,400 bytes that a write cost each disk. Once the log held effects ([96](96-commands-make-effects.md)) it was still 150 of 353.

## Options

| Option | Result |
|---|---|
| No second place | Argued only. A replica would vote as if it had never had writes that it acknowledged. |
| A note beside the batch, with no copy | Wrong, as S14 says. A power cut can keep the note and tear the batch, on every node at once. |
| A note after every batch | Measured below. A lone write waits for two syncs in turn: 0.2 ms more. |
| **A note after a large batch, and a copy beside a small one** | Built. |
| The note of one batch beside the write of the next | Argued only. It would save a sync's wait under load, but make more and smaller batches, each with its padding and its note. |

The prototype copied up to 32 KiB. The limit is now 16 KiB: a copy saves about 0.07 ms on an idle disk whatever its size, while a note costs one block and a copy up to four.

**What is given up.** Damage to a large last batch is noticed, but no longer mended. Its node's replicas start blank, as after damage to any earlier batch, and it counts as the one lost disk.
The format is the same: a note without a copy was already written at every start and stop.

## Results

`flash-sale`, five nodes on one quiet 32-core machine, a closed loop of 20,000. One run of each, 5 s, with 500,000 keys and whole snapshots.

| | Bytes a write on each disk | Of those, the log itself | Operations a second | Write p99, ms |
|---|--:|--:|--:|--:|
| A copy of every batch | 353 | 154 | 1.54M | 23.9 |
| A note after large ones | 203 | 152 | 1.52M | 25.3 |

**The prototype's 7 to 12% of throughput did not come.** It was measured when a write took 550 bytes of log, and the disk was near its limit. The gain is now in bytes alone.
With 5M keys and whole snapshots, the disks took 458 bytes a write with the copy (one run), and 325 to 416 without (three).

## A lone write

| Time of one batch, ms | With a copy beside it | With a note after it |
|---|--:|--:|
| 400 bytes, one store on an otherwise busy machine, medians | 0.15 to 0.20 | 0.18 to 0.23 |
| 12,000 bytes | 0.16 to 0.20 | 0.24 to 0.37 |
| Five nodes that sync at once on one disk, mean | 0.6 | 0.7 to 0.8 |
| A lone client's median write there, two runs each | 1.41, 1.44 | 1.61, 1.66 |

So on one machine the syncs alone take most of the 0.75 ms that a lone write should. Five nodes make ten writes and ten flushes, of a disk that does one thing at a time ([37](37-the-disk-has-one-queue.md)).
One sync of both places would need them in one file, and then one run of zeros could cover both. `RWF_DSYNC` saves a system call but no flush. Neither was built.

## Tests

No test was removed or loosened. Those of S14 write small batches, and pass as they were. Their variants for large batches demand a blank replica where the copy made a whole one:
TestZerosOverLargeBatchesAreNoticedAfterAPowerCut, which also allows no false alarm at any point, and TestZerosOverALargeLastBatchCountAsALostDisk.
TestALargeBatchIsNotDurableBeforeItsNote and TestALargeBatchIsWrittenOnce are new too.
