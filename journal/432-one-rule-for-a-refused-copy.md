# 432. One rule for a refused copy

Five finds had one shape: a copy of a committed write met some state of its own connection or node, and its error said that nothing had run. Each was mended by adding that state to a list: `NOTREADY`, a missing script, a failed watch, a missing level.
[suspect-17](bugs/suspect-17-a-watch-of-another-slot-hid-an-earlier-copy.md) was the next, and `SELECT 1` and a reader's `EXEC` were still open.

**The default is now the other way round.** Every refusal that does not come from the log passes `conn.ofThisCopy`. It keeps its error only if the command's words alone are at fault, which is found by parsing them again with no state.
Any other becomes `COPYREFUSED`, or stays `NOAUTH` or `NOPERM`, and its ID is [left open](275-the-order-of-a-resent-pipeline.md). So the same rule keeps a resent pipeline's order ([suspect-21](bugs/suspect-21-a-refusal-left-no-open-id.md)).

| Other ways, argued | Why not |
|---|---|
| Mark each error as final where it is made | Hundreds of places, and a new one would be final or not by accident. |
| Cancel the ID at every refusal | A guest, a reader, or a node that is starting cannot. |

A discarded transaction is still cancelled where that can be done, since libraries know `EXECABORT`. That now happens in the group of its commands, and not of its watches.
A `REQ` without `FAILFAST` that needs a higher level is cancelled too, so its `ERR` is true ([suspect-19](bugs/suspect-19-an-attempt-at-a-node-that-missed-finalize.md)).

**Costs.** A refused write with `ONCE` is parsed twice. A `REQ` that was refused for its level needs a new ID.

`REQ` came under the rule [later](bugs/J432-a-req-was-told-that-nothing-had-run.md).

TestNoCopyOfACommittedWriteIsToldThatNoneHasRun sends each form of write in each state.
