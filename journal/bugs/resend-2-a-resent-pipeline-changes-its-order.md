# resend-2. A resent pipeline of `ONCE` can change its order

**Found by** a model that had not written it, and staged on raw connections. It did not occur in 254 pipelines that were resent under random faults.

`ONCE a SET k held` gets `NOTREADY`, since its group is down. `ONCE b SET k sold` then commits, and the proxy dies before the library has read the replies.
Both are sent again, and both get `OK`, but the key is `held`.

**Cause.** The refusal of a copy leaves its ID open, while the next write of that slot goes on.

`UNKNOWN` and `COPYREFUSED` do that too, also at a node.

**The fix.** A write takes effect only once the log has decided each earlier `ONCE` of its connection and slot. See [entry 275](../275-the-order-of-a-resent-pipeline.md).

**Tests.** TestAPipelineThatIsResentAfterAnOutageKeepsItsOrder on real processes, and `api/open_ids_test.go`.
