# conn9-1: about 700 due jobs stopped a BullMQ queue for good

- **Found by** a model that tested the clients and connectors, behind `proxy --tag`.
- **It showed** as 0 of 1,001 jobs run. Every `moveToActive` was stopped at 500,000 steps. So were `drain()`, `obliterate()` and a flow of 30 children.
- **Cause.** The script promotes up to 1,000 jobs at once, which takes 727,000 steps. It was undone, so the backlog stayed.
- **Fix.** From level 12, sources and commands have 1,500,000 further steps. [Journal 481](../481-steps-for-the-batches-of-job-queues.md) has the measurements and the cost.
- **Tests.** `TestAScriptHasStepsForTheBatchesOfAJobQueue`, and `TestAScriptOfAnEarlierLevelHasNoFurtherSteps`.
- **Open.** `drain()`, and `clean()` without a limit, have no fixed batch, and still pass the limit.

**Expected to fail:** TestAScriptDrainsALongQueue
