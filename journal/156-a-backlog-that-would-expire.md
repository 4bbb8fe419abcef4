# 156. A backlog that would expire

[N6](bugs/N6-a-leader-deposed-for-its-backlog.md) had two parts left. One has ended.

## `EXPIRED` in a long backlog

A leader holds the ID floor for a write that waits at an origin, but not at any price in memory. In a busy group the hold could end at any moment, and the write then had no verdict.

| Option | Result |
|---|---|
| Keep only the outcomes of the waiting IDs | Argued only. It needs those IDs in the log, which is a new format. |
| Always cancel at three quarters of the retention period, and delete the hold | Argued only. It is less code, but a quiet group commits such a backlog today. |
| Warn when the hold ends, and hold a little longer | Argued only. It passes the limit on memory, and needs a timer. |
| **Warn while the hold may end,** which is from 16,384 outcomes. The origin cancels what has waited for an eighth of the period under this leader. | The test still failed. |
| **The same, and what has been sent is cancelled in the control lane too** | It passes. |

We had guessed that credit kept the lane short. But a leader does not see the lane's queue, so it granted its whole allowance: 512 kB, which is ten seconds of that lane.

The warning is a new last field of the status, which answers the origin's notice. Earlier releases skip it. Both kinds of cancellation existed, and go through the log.
A build that cancelled at every status ran the simulator until its fifth failure, at seed 57. All five were needless cancellations, and none was a wrong answer. It was not run on real processes.

TestNoWriteExpiresInALongBacklogOfABusyGroupAtTheMemoryLimit has lost its mark, and must now reach the cancellation. The codec's sample status has the new field.

## One queue for all lanes

This stays open, and nothing new was built. Credit makes the queue steady. A steady queue of 100 ms in the network and a link that has become 100 ms longer then look the same: in delay, in rate, and in the bytes on their way.
One test demands that the first leader stay, and another that the second go. Only sending less for a while could tell them apart, and that would delay the replacement of every leader whose link is really slow.
