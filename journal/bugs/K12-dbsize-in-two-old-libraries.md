# K12. `DBSIZE` was wrong in two old libraries

**Found by** a model that checked the fix of [A23](A23-a-cluster-client-missed-groups.md), which has the earlier attempts.

**How it showed.** For 1,000 keys and four masters, the cluster clients of go-redis v8 and redis-py 4 said 4,000.

**Cause.** A node refused `DBSIZE` only after a library's handshake. These two send none, so their bytes are those of `redis-cli DBSIZE`, and they add up what every master says.

**Fix.** The rule is turned round: a node gives a number only where it can tell how that will be used. That is `DBSIZE ALL`, a cluster of one node, and the share that `redis-cli --cluster` asks for.
All else gets an error that names `DBSIZE ALL`. The proxy is its clients' only master, and keeps the plain form. This was built once before, and taken back for its cost. But an error is better than a wrong number.

**Cost.** At a node, `redis-cli DBSIZE` needs `ALL`, and `redis-cli --bigkeys` fails. Both work through the proxy. The changelog has the step.

**What no server can mend.** The cluster client of go-redis v8 discards every error of `DBSize`, also one from Redis, and returns 0, as A23 measured. Only a share that adds up would serve it, and A23 shows that there is none. The protocol's page says so.

**Tests.** TestASizeThatMayBeAddedUpIsRefusedWithoutAHandshake was expected to fail, and now passes.

**Changed tests.** TestAClientThatMayAddUpSizesGetsAnError demands the error before a handshake too. Tests that only want a cluster's count send `DBSIZE ALL`, and check the same numbers.
TestRedisToolsAreToldTheTruth runs `--bigkeys` through a proxy.
