# A23. A cluster client's `SCAN` and `DBSIZE` missed whole groups

Mended. [K12](K12-dbsize-in-two-old-libraries.md) has the rule for `DBSIZE` that holds now.

**How it showed.** redis-py's cluster client connected while one node restarted. From then on it found 804 of 1,000 keys, with no error. Among 20 nodes, a new go-redis client found 750 for some seconds after a failover.

**Who found it.** A testing model, on real processes.

**Cause.** After `READONLY`, a node covered only the groups that it led at that moment. The client asks the masters that it knows, and a node that led nothing is not among them. Verdict never sends `MOVED`, so the client does not ask for the slots again.

**Fix.** `SCAN` always covers the whole cluster.

**Cost.** Such a client gets each key once for each master, as `SCAN` allows.

**Why `DBSIZE` stays open.** It can be mended, but each way that we know breaks another promise. A node cannot know which masters the client will ask: only one of its connections ever asked for the slots, perhaps at another node.
No answer adds up for every list, since a node that is alone in a list must give the total, and two such nodes then give twice that. What remains is to refuse, or to keep the list from changing.

| Fix | Tried | What it breaks |
|---|---|---|
| Refuse `DBSIZE` after `READONLY` | Built, in three lines. It ends this wrong answer. | The documented reply, and D37 of [the promises](../../audit/PROMISES.md): TestStockClients fails for go-redis as a cluster client, in a healthy cluster. A caller that ignores the error reads 0. |
| Give each group a fixed master, whoever leads it | Built. The marked test then passes. | The documented reply of `CLUSTER SLOTS`, so TestClusterCommands fails. By reading: a dead node stays listed, so cluster clients cannot fail over, most writes take another hop, and the sum is still wrong after a node is added or removed. |
| Refuse only if a leader has changed since the connection began | Argued. | It does not mend the bug: a client opens new connections under an old list. |
| Refuse for ever once a leader has changed | Argued. | The same as the first, in any cluster that has run for a while. |
| Send `MOVED`, so that the client asks for the slots again | Argued. | D30: stock clients would resend writes. |

**What is left to try.** The first row is ready, if the promise that go-redis's cluster client can count keys is given up. We know of no fix that keeps every promise.
None of these helps a cluster client that sends no `READONLY`: it counts each key once for each master, as the protocol says. A single node, asked without `READONLY`, is right.

**Tests.** TestScanAndSize demanded the node's share of `SCAN`, against the guarantees. It now demands every key, and fails without the fix. TestTheSizesOfTheMastersThatAClientKnowsAddUp is expected to fail.

**Tested** by a model that did not write the fix: in both first cases the scans now return 4,000 keys, as they should if each of four masters gives all 1,000. TestScanAndSize is as strict as before, and fails without the fix. `DBSIZE` still gave 804 to the old client, and 750 to new ones for up to six seconds after a failover, since nodes without a replica listed the old leader. It is true that no share adds up for every list. But an error in place of the share would end the wrong answer, which led to the attempts above.

**Ended:** the sum is withdrawn. Refusing only after `READONLY` was not enough: go-redis's default cluster client sends none, and said 5,000 for 1,000 keys.
Its connections send the same bytes as its plain client's, so no rule can serve the one and refuse the other. Three rules were weighed:

| Refuse `DBSIZE` | Why, or why not |
|---|---|
| Always | The simplest, but `redis-cli` and its `--bigkeys` need it, and add up nothing. |
| For a list of libraries that add up | The list would go out of date with a wrong count, and go-redis can hide its name. |
| **On any connection that has introduced itself, or asked for the slots** | Chosen, with `DBSIZE ALL` for those who mean it. A library's plain client loses `DBSIZE` at a node, and keeps it through the proxy. |

A program that asks each node with no handshake at all gets the true total from each, and must not add those up.
TestTheSizesOfTheMastersThatAClientKnowsAddUp is now TestAClientThatMayAddUpSizesGetsAnError. TestScanAndSize, TestRepliesAreThoseOfRedis and TestAPipelineOfGoRedisThatIsWrittenBeforeItIsReadIsAnswered send `DBSIZE ALL`, and TestStockClients also tries go-redis's defaults.

## The independent check

A model that did not write that rule asked for the size of 1,000 keys on five nodes, four of them masters, starting from each node.

| Cluster client | By the handshake | Always refused |
|---|---|---|
| go-redis 9.24, redis-py 7.4 and ioredis 6.2, each by default, in RESP2 and in RESP3; `redis-cli --cluster info` | the error | the error |
| redis-py 4.3.4, which Debian ships | 1,000 | the error |
| The same, with `target_nodes=PRIMARIES` | **4,000** | the error |
| go-redis 8.11.5, by default | **4,000** from one node, and **0** from the others | **0** |

Those two libraries open a connection with no handshake, so it has the very bytes of `redis-cli DBSIZE`. No rule can tell them apart.
So the first rule of the table above now holds, and the flag of a connection is gone. `redis-cli` needs `DBSIZE ALL`, or the proxy.

The 0 is that library's bug: its cluster client drops every error of `DBSize`. Only a share that adds up would serve it, and none does.

TestAClientThatMayAddUpSizesGetsAnError now demands the error before any handshake too. The tests that use `DBSIZE` for its count, or because it waits for earlier commands, send `DBSIZE ALL` and check what they did.

## The handshake rule stays

Refusing always (3e98d3a3) was taken back. It broke `redis-cli DBSIZE`, `--bigkeys` and every plain script, which d6876b1 documents. For that price it mended one call that is not a default, in redis-py 4,
and left go-redis v8 wrong all the same, since that drops the error. The manual now names those two. TestAClientThatMayAddUpSizesGetsAnError again expects the count before any handshake.
