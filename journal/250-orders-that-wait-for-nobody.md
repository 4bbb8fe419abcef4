# 250. Orders that wait for nobody

**Problem.** With one node cut off, 24 orders to move, given at once, took up to 4.7 s each. When all 64 groups
were ordered to move on a starved machine, 31 orders once got no definite answer. Each should have its answer within a second.

## Causes

All three were found by reading, and the first two were then measured.

1. **Every survey waited for the silent node,** for a second or more. An order that came during one survey shared the next, which makes two.
   If any group was electing, as some are while leaders are being spread, it surveyed again: four in all.
2. **Each order wrote a whole map by itself,** on condition that no other had. Of 64, one succeeded in each round, and the rest slept for longer each time.
3. **An order waited up to 3 s for all elections to end,** also those of other groups, since it refused a group without a leader.

## What changed

- An order's survey waits one election timeout for a node that is known to be silent: to this node's pings, to most of its neighbours, or to the controller.
  The controller is the only witness for a node without replicas. A node against which there is no evidence is awaited as before, so a busy one is not left out of a plan.
- The orders that wait at a node share one map. That is the queue which admissions already had.
- An order is taken for a group that is electing. It only records an intent, and the controller takes no step without a leader. A group that cannot elect is still refused.
  Such a group's size is that of its largest replica; it used to count as empty, which would have fooled the check for room.
- After a conflict, an edit sleeps for up to a millisecond for each node and conflict. It used to add 50 ms for each conflict.
- The order's answer does not wait until the controller has the new map.

## Measured

Seven nodes, 64 groups, data in memory, all on three cores of a busy machine. The slowest answer, in ms. The second column lacks the shorter sleep.

| | 1b9dac7c | Now |
|---|--:|--:|
| 24 orders at six nodes, a second after the seventh froze | 4,349 | 576 |
| The same, all at one node | 4,406 | 477 |
| 24 orders as the controller's node freezes | 3,057 | 553 |
| 64 orders at seven nodes, no fault | 811 | 374 |
| 64 orders at one node, with a closed loop of load on the same cores | 4,370 | 407 |
| The same at seven nodes, three runs in turn | 3,461; 3,821; 3,237 | 1,980; 1,226; 1,556 |
| …with no sleep after a conflict | | 1,531; 1,039; 968 |

The rows with a frozen node show the survey's gain, and the others the queue's. **The last case still misses the second:** seven nodes write in turn, and each
commit waits behind a saturated load. No order lacked a definite answer, in either build. The 31 were probably orders that outlasted the command's ten seconds, which the second cause explains; that was not reproduced.

## Not built

- **Sending all orders to the controller's node** would end the conflicts. But if that node died, nobody could say whether it had stored the order, and an order has no ID to ask with.
- **A short timeout for every node** needs no witnesses. On a busy machine it would leave a healthy new node out of a `rebalance`, which would then report that nothing needs to move.
- `status`, `recover` and `salvage` still wait for silent nodes. The last two draw grave conclusions from silence.
