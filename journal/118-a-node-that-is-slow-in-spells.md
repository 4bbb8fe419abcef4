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
Starvation by the kernel's word no longer starts the hold-off, or heeds it.

## Results

Three nodes with a core each, 110,000 operations a second, and a busy loop on the first one's core for 1, 3, 1 and 3 s, once in 9 s.

| | Elections in 36 s | Groups that it leads before each later spell, and at the end |
|---|--:|---|
| 7ce2934a | 121 | 22, 33, 33, 33 |
| Now | 28 | 28, 0, 0, 0 |

No existing test was changed.
