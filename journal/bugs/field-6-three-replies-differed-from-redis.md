# field-6. Three replies differed from Redis's, and `INFO` had constants

**How it showed.** A waiting `XREAD` got `WRONGTYPE` if its key was a string for a moment. `ZINTER` gave 5, and not 0, for the scores 5 and `inf` with the weights 1 and 0. The third is [suspect-15](suspect-15-input-ended-a-blocked-read.md). Also, `INFO` always said `blocked_clients:0` and `loading:0`.

**Who found it.** A model that tested programs written for Redis, on real processes.

**Cause.** A wait took any error for its reply. Each product that was no number counted as 0.

**Fix.** An `XREAD` of one key waits on. From level 12 on, an intersection treats such a product as Redis does. `INFO` counts the blocked connections, and says `loading:1` until the server serves. It leaves out `avg_ttl` and the two flags of Redis's persistence. Its other constants are true: nothing is evicted, and a node is a master without replicas, as in `CLUSTER NODES`.

**Cost.** A blocking pop, and an `XREAD` of several keys, still end with `WRONGTYPE`. To wait on, they would have to pass over that key, or they would hide the others.

**Tests.** TestAWaitOutlastsAKeyOfAnotherType, TestAnIntersectionWeighsInfinityAsRedisDoes and TestInfoSaysWhoIsBlockedAndWhetherItLoads fail without the fix. The model's script passes.

**Expected to fail:** TestAPopOutlastsAKeyOfAnotherType
