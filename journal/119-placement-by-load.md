# 119. Placement by load

## The problem

Leaders were spread by work, but replicas by number. After a drain a node could keep half as many leaders again as the others, which is within the balancer's tolerance. And leaders could not be kept near the clients.

## One rule

A group's *weight* is the mean of an equal share and its share of each measure: work for a leader, and work and bytes for a replica. A measure counts only above 2,000 operations a second or 16 MiB, so an idle cluster is placed as before.
The nodes' sums are then evened out. For leaders a *rank* comes first: [the weakest member](118-a-node-that-is-slow-in-spells.md) is last, and before it those outside the preferred zone. The balancer, the successors and the heirs of a move all use it.

| Question | Options | Choice |
|---|---|---|
| Who knows a replica's rate? | The controller; two surveys by the node that takes the order; each node | Each node, in its report. Any node may take an order, and a second survey would wait for dead nodes again. Argued. |
| Do replicas move unasked? | By the controller; only with an order or a replacement | With an order. A sale's hot groups change in minutes, and a move costs latency just then. Argued. |
| In which order does a drain place groups? | By number; the heaviest first | The heaviest first. By number, a node's replicas had up to 1.31 times the mean work in the model. |
| When are leaders levelled? | At a gap of half a share; also once after any move | The second. |
| Where is the zone kept? | A flag on each node; a setting; the map | The map, as `pause` is. Settings are durations, and flags could disagree. |

Single transfers can leave two heavy groups' leaders on one node: 1.36 times the mean weight, in two of the model's 20 seeds. Swaps were not built, since replicas and leaders together stayed within 1.25 in all, and the test judges that sum.

## Results

One run on a quiet 32-core machine, at 700,000 operations a second with 200,000 keys. The usual p99 of writes in a second was 19 to 22 ms.

| | Took | The p99 of each second until it was usual again, ms | The busiest node's processor time, of the mean |
|---|--:|---|--:|
| 5 nodes grow to 15 | 2.5 s | 36, **73, 43**, 20, 37 | 1.02 |
| One of the 15 is drained | 1.3 s | 35, 37, 40 | 1.01 |

The target for load is 1.25, and that for p99 twice the usual. **Growth misses that for two seconds,** in which all 64 groups move at once and change leaders. No slower pace was measured.
A later second without any move had 46 ms. 3,749 attempts were not applied and none was unknown or wrong. The old placement was not run beside it.

No existing test was changed.
