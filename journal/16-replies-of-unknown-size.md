# 16. Bounding replies whose size is not known

**Problem.** A connection's memory must be bounded, and a write's size is known when it is parsed.
A read's is not: 7 bytes of `GET` can ask for 1 MiB. The sale needs thousands of reads in flight on one
connection, so a limit on their number that is safe for large values is useless for small ones.

**Options.**

1. *Count replies once they exist, and stop reading then.* Too late: one socket read has already
   submitted thousands. Measured below.
2. *Size the window by the replies seen lately.* Small values followed by large ones defeat it. Argued,
   not measured.
3. *Drop an answer that does not fit, and read again.* Bounds what is kept, but the node's loop still
   copies everything, and every group on that loop waits. Argued, not measured.
4. *Put the limit in the query.* A read reserves room, from 1 to 64 KiB a value by what the connection
   has met lately, and the state machine answers with nothing rather than exceed it. Such a read runs
   again without a limit once it is its connection's oldest and the earlier replies are sent.
   (That could deadlock, so it now [also runs while the reader waits](68-a-pipeline-that-is-written-first.md).)

One node; a client sends 3,000 `GET`s of a 1 MiB value and reads nothing, while another makes small reads for
5 s. Two runs each, on a busy machine (load about 65 on 32 cores):

| | node's peak memory | the other client's slowest read |
|---|---|---|
| 1, no limit in the query | 3,054 and 3,053 MB | 3,521 and 1,445 ms |
| 4 | 34 and 33 MB, from 27 and 26 | 4 and 6 ms |

**Choice.** 4. A stall of seconds is many election timeouts, so one client could have deposed leaders this way.

**What it costs.** A read that runs again sees a later state than the reads pipelined behind it, which
breaks the order on its slot, so those run again too (`slotOrder.repeat`). Values above 64 KiB go one at a
time on a connection that pipelines them: with `redis-benchmark -c 1 -P 32` on three nodes, 585 `GET`s a second of
200 kB, against 14,035 of 8 kB. On a tagged connection, such a read in a stalled group delays other such reads
until it is answered or refused. A connection with one request in flight never reads twice.
A read between writes has the same limit, and ends its [sequence](27-reads-between-writes.md) if it does not fit.

**What I guessed wrong.** The test first waited until all of its reads were submitted, and sometimes hung.
I blamed the growing reservations, allowed for those, and it still hung. A dump of the connection showed 930
reads held back behind one that had to run again, which is right. The test now waits until they are read.
