# K51. A crowd of the feed's readers makes holds fail

**Expected to fail:** TestTheFeedsReadersFailNoHoldOfNodesThatShareCores.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** With 1,000 readers of 20,000 seats on four busy cores, up to 14,851 of 200,000 holds were not committed. See [journal 144](../144-the-feeds-share.md).

We gave the sender and the readers a process and a core each, and the nodes two other cores.

| Holds of 200,000 that failed, by run | Before | With the fix |
|---|---|---|
| Three nodes share the cores; no readers | 0; 0; 0 | |
| …`CHANGES` | 28,347; 19,701; 54,791 | The fix does not apply |
| Two nodes with a core each; `CHANGES` | 0; 0 | |
| …`SCANV` | 182,867; 191,196 | 0; 0 |
| …`SCAN … COUNT 1000` | 190,943 | 0; 0 |

**Causes.**

1. A listing counted as one small read for credit, and paid nothing from the feed's share.
2. That share is a quarter of the processors that a node may use. Three nodes on two cores give the readers three quarters.

**A fix of the first was built, as 32ad4310, and taken back.** Every `SCAN` and `SCANV` paid from the share: for a full page before it read, with a refund. One whose turn came after 2 s was refused.

**Cost.** That crowd listed 0.4 million keys a second on two cores, where it had 1.5 to 1.9. A sixth of its `SCANV`s were `REFUSED`, where none had been.

**Why it was taken back** (ward-2). A model that tested it found that a listing holds up its connection, so the waits added up. Beside a crowd, a pipeline with eight small listings took up to 11.8 s, against 0.3.
And 20 of 20 holds behind listings got `unknown` from the Node package, with no fault. That is worse than true refusals. A next try must refuse at once what would have to wait.

**Left.** The marked test has the second cause: 37,000 to 61,000 holds failed in three runs, and none without readers. A share that shrinks while the node is starved was not built.
A crowd behind many proxies, and one on a node with many cores, were not measured.
