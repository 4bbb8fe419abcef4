# 175. A script's reply in a pipeline, and the audit's other leftovers

**The problem.** [The audit](147-the-audit-of-the-new-features.md) called one answer wrong. A script with an ID, through the proxy, got a true `committed` with the error `COMMITTED` for its reply of some 20 bytes.
It was pending when all nodes were killed. The record was not kept, so the cause was found by reading, and then shown by a test.

**The cause.** Pipelined writes on one slot travel as a sequence. Its transcript held each outcome, but no reply with a body. Those were fetched in a further round, which fails if the group has just gone.
A transaction is never part of a sequence, so its small reply always came with its outcome.

**Who was wrong.** The manual allows `COMMITTED` for a script whose node is cut off, so the answer was true. But it says so of *large* replies, and the contract gives `committed` with its result.
The audit's replies are all small. So the product was mended, and **the judge is unchanged.**

| Option | Verdict |
|---|---|
| Let the judge excuse scripts | It leaves a needless round for each such reply, and the loss. |
| Keep scripts out of sequences (argued) | A connection's scripts on one hot tag would then go one at a time through the proxy. |
| Put each body behind its outcome (argued) | A new format, which needs a level. |
| **Put the bodies after the last answer, within the old bound** | Built. A part has 80 bytes for an outcome that takes under 20, and the parts share the rest. Earlier releases stop reading at the last answer. |

A reply that does not fit is fetched as before, and can still be lost, as documented. That is so if a pipeline's replies average over about 60 bytes.
TestAScriptInAPipelineGetsItsReplyWithItsOutcome fails without the fix.

## Tests that changed

None of these has had its independent check yet.

| Test | Change | Why |
|---|---|---|
| The audit's `restore` | It fills the disks before the nodes start. | A running node has a reserve that held the backup. The first restore fails again, and the plan passes. |
| TestAnOldCursorIsGoodAtANewReplica | It no longer demands a page that says "fetching". It demands that a peer gave the new replica changes, and that this gives the same 30 changes as the leader, which is now the one asked first. | No such page is promised. It passed 300 timings once, and keeps its ten. |
| TestRetentionChangesUnderFaults | A `FAILFAST` write below the floor may be refused as `overloaded` too. Neither that nor `no-leader` passes if the network has seen it forwarded. | The contract excuses any attempt that was never sent. The old test took the reason's word for that. Its faults and timings are the same. |
| TestIDAheadIsPassedOnOnlyIfNoOtherCopyIsOpen | New. | The proxy's rule had no test ([150](150-a-second-check-of-changed-tests.md)). It fails without the rule. |
