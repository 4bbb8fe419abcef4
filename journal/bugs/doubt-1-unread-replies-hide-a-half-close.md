# doubt-1. Unread replies hide a half-close behind a full window

**Its cost is gone,** and the three changed tests are strict again: see [entry 214](../214-a-queue-is-no-evidence.md).

**Found by** a model that tried to refute the journal's proofs. [gateway-13](gateway-13-a-stall-hid-a-hang-up.md) had called this a limit.

**How it showed.** A client left large replies unread, filled the node's window, and closed its sending half. Its `DEL` ran over 2 s later, in six runs of six. d0d74786 does the same.

**Cause.** `mayHideEnd` exempted a connection with unread replies, since its close is a reset. A half-close is none.

**Fix.** The exemption is gone. A node cannot tell that client from one that is still writing, so it refuses both. The finder's `DEL` ran late in three tries of three before, and in none after.

**Cost.** This widens [sight-1](sight-1-plain-load-hides-a-client.md) to a live client that writes a long pipeline before it reads. Behind a queue of 2.5 s it was refused in three runs of three.
With no queue, we sent such pipelines of 100,000 to 500,000 `SET`s, from one client or four, to a node and to a proxy. On five cores none was refused.
With all processes on one core, four pipelines of 200,000 at the proxy had 31% refused, and none with the exemption. The other seven cases had none. Each ran once.
The queue can be the client's own. A model that tested this fix pipelined ten reads of 100 KB and then 6,000 slow scripts of 1 KB, and had 98% of the scripts refused, with no other client.

**Changed tests.** Under the race detector, a node can be that far behind on the 100 MB of TestAPipelineOfGoRedisThatIsWrittenBeforeItIsReadIsAnswered. It failed in both full runs after this fix, and in none of six by itself.
The choice was between this refusal and the late write, and the refusal stays. Under the detector only, that test and the two beside it now accept this one refusal, after 400 ms. Every command must still be answered. Without the detector they fail on it, as before.
A model that checked this saw that a needless refusal now passes under the detector, and so did a refused write that ran. For the latter, go-redis's test now numbers its values, and demands the last accepted one in each key.

**Test.** TestUnreadRepliesDoNotHideAHalfCloseBehindAFullWindow fails without the fix.
