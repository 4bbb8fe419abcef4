# K12. `DBSIZE` was wrong in two old libraries

**Found by** a model that checked the fix of [A23](A23-a-cluster-client-missed-groups.md), which has the earlier attempts.

**How it showed.** For 1,000 keys and four masters, the cluster clients of go-redis v8 and redis-py 4 said 4,000.

**Cause.** A node refused `DBSIZE` only after a library's handshake. These two send none, so their bytes are those of `redis-cli DBSIZE`, and they add up what every master says.

**Fix.** The rule is turned round: a node gives a number only where it can tell how that will be used. That is `DBSIZE ALL`, a cluster of one node, and the share that `redis-cli --cluster` asks for.
All else gets an error that names `DBSIZE ALL`. The proxy is its clients' only master, and keeps the plain form. This was built once before, and taken back for its cost. But an error is better than a wrong number.

**Cost.** At a node, `redis-cli DBSIZE` needs `ALL`, and `redis-cli --bigkeys` fails. Both work through the proxy. The changelog has the step.

**What no server can mend.** The cluster client of go-redis 8.11.5 returns 0 and no error. Its source shows that no reply does better.

- **No reply gives an error.** `ClusterClient.DBSize` stores the error and returns nil to `hooks.process`, which stores that nil over it. In a run, it gave 0 and no error with no server at all, and with a Redis 7.0.15 that said `NOAUTH`.
- **No reply always gives the right number.** While a group has no majority, nobody knows that number, and the call returns one all the same. Silence ends in its timeout, and so in 0.
- **Nor in a healthy cluster, unless another client is told a lie.** It adds up what each master says, and sends each the very bytes of `redis-cli DBSIZE`. Each must then give the total, or refuse.
  Listing one master for all slots would make that sum right (argued). But it would send all of a cluster client's traffic through one node.

The protocol's page gives the call that works.

**Tests.** TestASizeThatMayBeAddedUpIsRefusedWithoutAHandshake was expected to fail, and now passes.

**Changed tests.** TestAClientThatMayAddUpSizesGetsAnError demands the error before a handshake too. Tests that only want a cluster's count send `DBSIZE ALL`, and check the same numbers.
TestRedisToolsAreToldTheTruth runs `--bigkeys` through a proxy.

**The argument was refuted in part,** by a model that had not written it. In an outage it holds, since the library drops every error. In a healthy cluster, nodes could list such a client ports of their own, of which one gives the total and the others 0.
With a shim, go-redis 8.11.5 then got the right number in 80 calls of 80. It was not built: it costs two ports a node, and a single master would say 0, which is a wrong number too. No test in the project runs that library.

**It is that library's bug,** since it gives 0 with no server at all. It is now in the manual's table of libraries, and TestAClusterClientThatDropsErrorsGetsTheRightSize, which was expected to fail, is gone.
