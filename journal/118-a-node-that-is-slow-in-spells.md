# 118. A node that is slow in spells

## The problem

On [five noisy machines](114-five-machines-with-credit-and-the-new-node.md), a starved node was deposed, had 23 of 64 groups back five seconds later, and was then starved again.

Journal 114 guessed that the measure of starvation fades once a node leads nothing. It does not: a follower is denied as large a share ([100](100-slow-nodes.md)). The causes were these.

1. **The host's noise comes in spells,** and between them the node really is well. Probation lasted 1 to 8 s, which is less than the gaps.
2. **A short spell excused the next.** A node that recovers within 2 s of its demotion is taken to have been slowed by its load, and slowness then deposes nobody for 8 s or more. That is never true of time that others take from it.
3. The 23 groups were no fault. The balancer moves the lightest groups first, since a handover stalls its group, and 23 of those are one node's share of the weight.

## Options

| Option | Verdict |
|---|---|
| A longer probation | Argued. Clients avoid a node on probation too, a restart would cost as much as a bad host, and where all hosts are noisy every node would be barred. |
| A speed for each node, by which its load is divided | Argued. A node at half speed would lead seven groups, and one is enough to decide the p99. |
| The controller remembers | Argued. It forgets when it moves, and a slow controller is deposed like any leader. |
| **Neighbours remember that a node is *weak*, and it ranks last as a leader** | Built. |

A neighbour counts as weak until it has been well for ten times as long as it was demoted, whatever the cause. Each relapse doubles the factor, up to 80, and five minutes is the most. So a node that is slow for over a tenth of the time never leads,
and a false alarm of 0.3 s costs 3 s. The controller takes the neighbours' median. In each group only the weakest candidate is spared, and only if a majority is left. It also comes last among the successors.
Starvation or absence that is 0.35 above twice the usual no longer starts the hold-off, or heeds it.

## Results

Three nodes with a core each, 110,000 operations a second, and a busy loop on the first one's core for 1, 3, 1 and 3 s, once in 9 s.

| Three runs in turn | Elections in 36 s | Groups that it leads at the end | Write p99, ms |
|---|---|---|---|
| 7ce2934a | 121, 118, 127 | 33, 32, 33 | 37, 74, 14 |
| Now | 28, 29, 28 | 0, 0, 0 | 37, 42, 15 |

Single runs on a quiet 32-core machine: a closed loop served 1.60M a second with a write p99 of 34 ms, and with busy loops on one node's four cores 1.63M and 32 ms. Nothing failed.
With two cores a node and 500,000 a second, the worst p99 of a second after the first was 18 ms with half of one node's processor time, 26 with a slow disk, 25 with 5% loss and 33 with a narrow link. The usual was 19, and 39 in the last.

## Two more holes, which fifteen machines showed

**A node that was stopped for 70 ms of every 100 got its groups back after a second.** Its first pause became jitter, which made pings rarer, and only the wait after a ping counted as absence: 0.37 at most. Twice the others' starvation then excused that.
Absence now counts from the shortest silence on, is also compared with the others' absence alone, and at half the limit keeps a node on probation. In `bench faults throttle` on four cores, the worst p99 fell from 78 ms to 14 by the first two, and elections from 42 to 27 by the third.

**One node's stalls delay the suspicion of others,** since the longest gap on any link sets every timeout. That stays so. In bffb0d4d a link went by its own gaps, or by one that two links had had, and a second node was then suspected within 30 ms.
But with every node short of cores (`bench fleet reconnect --size .6` on four), that had 143 and 224 needless elections, against 86 and 99. So it was taken out again, with its test. The figures for `throttle` and the quiet machine, and the last runs of [journal 117](117-where-a-failovers-time-goes.md), were taken with it.

## What is left

- TestALeaderIsNotDeposedForAnsweringSeatMaps passes five times of five on four cores, and fails as often beside eight busy loops, with one to three leaders deposed. The logs show a first leader that is silent for 20 to 100 ms after a calm, which nobody can tell from a freeze in time.
  That was with the rule of two links. Counting the observer's own stalls as a second link's gap changed nothing: ten deposed in five runs, either way.
- A node that pauses for 200 ms every two seconds is deposed once, and then waited out. It is absent too little to be slow.

The only other test that changed is this entry's own, of spells: they now last a fixed second, where they ended at the demotion.
