# When every disk is slow

## The problem

Ten minutes at 950,000 operations a second, with five nodes on one disk, saw 7,034 elections. We had tested one stalled disk among
good ones, and never five that were all overloaded, though that is what a sale does to a fleet of like machines.

We logged every slow sync, and the reason for every transfer, for 75 s at that load. No sync took over 222 ms, but they queued, so a write
waited 400 to 900 ms. That made its replica *stalled*, and 1,015 leaders handed over to a follower that happened to be a little ahead.

## Who hands over

| A stalled leader gives way… | Such transfers | In |
|---|--:|---|
| to any follower that is ahead of its own disk | 1,015 | 75 s at 950,000 |
| if it lacks what the others committed a timeout ago | 45 | 60 s at 1,300,000 |
| **to a follower that has kept up, within half a timeout, for five** | 0 | 60 s at 1,300,000 |

One run each. Two more were argued. Counting only a disk that makes no progress would leave a leader with syncs of 300 ms in office beside
four good disks. Applying what is committed without waiting for the leader's own disk would make the question moot, but Raft's library does not
offer that beside asynchronous writes, and snapshots could then run ahead of the log.

## The elections themselves

In the last of those runs the balancer moved six leaders, and one of those groups then went through 17 terms in seven seconds. The simulator had missed it
because its slow disks drew each delay from zero upwards, so some attempt was always lucky. With a steady delay it was far worse than we had seen:

| The leader is killed, and each sync takes | Until a write commits, in syncs: median, worst | Terms, worst | Told `unknown` | After |
|---|--:|--:|--:|---|
| 200 ms | 8.2, 36 | 23 | 0 | 4.3, 4.7; one term |
| 400 ms | 17.5, 33 | 21 | up to 6 | 4.5, 4.9; one term |
| 800 ms | | | 100 | 4.6, 5.0; one term |
| 1,400 ms | | | 100 | 4.1, 4.4; one term |

There were 100 timings of each, and nobody was told `unknown` afterwards. Those answers broke a promise, since a slow node is not cut off. The causes:

- **A stalled replica left the field**, as it "could not vote anyway". So the others saw no majority. It now stays for twenty timeouts.
- **A voter's patience ran from when it decided**, and was over before its vote had reached the disk. It then campaigned against its own
  candidate. Patience now includes twice what the replica's latest write took, up to eight timeouts, and begins again when the vote is durable. On a good disk that adds about a millisecond.

We also tried having a stalled replica stand aside. The favourite then changed with every write, and it took up to 15 terms.

An election still takes four writes in a row, so the balancer now waits while a quarter of the leaders have slow disks.

## What is left

The ten minutes now see 46 elections (`results/failover.md` at 54ad0f1e), which is still not none.
A favourite whose disk has just stalled for good delays the election by half a timeout. A majority whose writes take over twenty timeouts is taken for absent.
