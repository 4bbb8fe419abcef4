# 275. The order of a resent pipeline

A write with `ONCE` that is refused, or in doubt, leaves its ID open. The next write of its slot went on. If the library then resent both, the first ran last, and no error showed ([resend-2](bugs/resend-2-a-resent-pipeline-changes-its-order.md)).
The report named one refusal of the proxy. By reading, `UNKNOWN`, a timeout, a storm, a lack of memory and a node that is starting all did the same.

## Options

All but the last were only argued.

| Way | Why, or why not |
|---|---|
| Refuse the slot's later writes until the client has read the refusal | No server can see that. An idle connection is no proof, since a refusal can be quicker than the rest of its pipeline. |
| Close the connection | It is safe, and short. But one dead group would then close a gateway's connections without end, and a long pipeline would never be finished. |
| Give an error when a resent write proves older than the one before it | The order is wrong by then. |
| Let a pipeline's IDs share a mark, by which the log refuses an earlier one | It needs a new table in every group, and all adapters. |
| **Cancel the open IDs just ahead of the slot's next write** | Chosen. It changes nothing between nodes, or in the adapters. The resend gets `NOTAPPLIED`, which is true. |

## The rule

On an ordinary connection, a write takes effect only if the log has decided each earlier `ONCE` of its slot (`front/open_ids.go`).

- **Later writes may already be at the origin, or in the proxy's line.** Waiting a round for each would end pipelining on a slot. So an ID that is left open revokes their leases, before the origin or the line goes on.
  A cancellation that fails does the same, so nothing waits for one. Our first idea was to report the client as gone, but a lease lasts 400 ms from its date whatever the client does.
- **A `REQ` has no lease.** On a connection that has used `ONCE`, it shares no round with such writes, and is refused while its slot has open IDs.
- **A client that sends the same IDs again, in their order, has none cancelled.**
- **A connection remembers 4,096 IDs.** After more, or a refusal of a command that was too large to read, it is closed at its next write. That waits until the group is no longer down.

## Costs

- One refusal ends the leases of that connection's writes to the whole group, and not only to the slot. They get `NOTAPPLIED late`.
- A connection that has used `ONCE` takes a lock for each write.

## What remains

A resent read is made anew, and can see a write that came after it in the first copy. Only an outcome for each read could change that.
An error that an operator ends between two copies, such as a missing role, leaves its ID open too. So does an ID that is still over a minute ahead when it is cancelled.

## Tests

Four tests of `api/open_ids_test.go`, and TestAPipelineThatIsResentAfterAnOutageKeepsItsOrder, fail without the rule.

The simulator now judges the order of a resent copy's writes, and its libraries also resend a pipeline that was answered. **That does not catch this bug:** 2,000 seeds passed without the rule, since an outage seldom ends within a pipeline.
Seed 1047 then failed in the judge. It took the cancellation of a sequence, which has that sequence's hash, for a second sequence. It now leaves cancellations out of that table.
