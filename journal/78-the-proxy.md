# A proxy for stock clients

**The problem.** Stock Redis clients resend a plain write when a node dies. At d6876b1, five kills gave ioredis 21 doubled `INCR`s and 25 false "seat taken".
No node can tell such a resend from a new write. Only an ID can, and it must be made on the client's side of the failure.
The Go client does that. The question was how to give it to every language without writing its logic, or the commands, a second time.

## Where the proxy gets its parts

| Option | Why, or why not |
|---|---|
| Call the public Go client, a goroutine for each connection | An 80-line sketch of this gave no wrong answer in 5 kills and 8 freezes. It had no pipelining. Each command would need a method, and `MULTI`, users and limits a second version. |
| Pass each command's words on inside `REQ`, and its reply back | It needs no new wire command. But a transaction and its watches are state of a connection to one node, and die with it. Replies would need turning from RESP3 into RESP2. And to keep order it could send only one command a round on a slot. Argued, not built. |
| Run `origin.Tracker` in the proxy, as a node without replicas | It keeps order already. But it speaks the peer protocol, so each gateway would need a node's certificate and a place in the map. Argued. |
| **A second `api.Backend`, in front of the Go client's engine** | Chosen. `api` parses, queues `MULTI`, and words the replies. The encoded request travels as `ENCODED WRITE` or `READ`, and its answer comes back encoded. |

A new command that is a `Txn`, a `Multi` or a query of keys needs no code in the proxy. A new kind of write needs one case in `syntax.CheckWrite`, which keeps `ENCODED` from doing what words cannot, such as changing members.
The engine moved out of `client`. Type aliases would have been shorter, but would have hidden the client's documentation, so `Options` and `Outcome` are converted.

## Order

`settle` retries each request by itself, so two that overlap can change places. A node may also refuse one attempt and take the next.

| Option | Why, or why not |
|---|---|
| One request at a time for each connection and slot | About 2,000 writes a second on a connection, at the 0.5 ms that one took here. A gateway's shared connection sends a whole section's holds to one slot. |
| Each attempt names its predecessor, and the state machine checks that | It would pipeline fully. But it changes the log, and `settle` would need chains of retries. Argued. |
| **One batch at a time, of all that has gathered** | Chosen. Writes, and reads between them, go as a `Sequence`, which the log already has: one ID, at most once. Reads alone go as one query. Nothing overlaps, so nothing is retried behind a later write. |

The price is that a command may wait one round for the batch before it. A batch can end early: it is refused, its lease has ended, or an answer does not fit.
One rule serves all three: the next batch has one request, and later ones double. So a sequence's `not-applied` is never passed on to a part, whose ID another proxy may have sent.

A wrong guess was that the proxy could always finish such a batch by itself. A read whose answer does not fit is made again by `api`, and by then the proxy had sent the write behind it.
Random pipelines, compared with a node's replies, showed a read that saw a later write in two runs of five. The audit had not, since those plans' values are small. The writes behind such a read now go back to `api` unsent, as at a node.

## Late writes

A plain write must not enter the log once it may have waited 400 ms through a pause, a cut or a hang-up. A copy can wait in the proxy's buffer, a cut link or a frozen node.

| Option | What it leaves open |
|---|---|
| `FAILFAST TERM t`, and `CANCEL` what is left behind | If the leader stays in office, the term ends nothing. A killed proxy cancels nothing. After a cut, the `CANCEL` is *behind* the copy in the same TCP stream. |
| A flag that makes the node treat the attempt as plain | That was the first plan. But the node would renew the lease for as long as the *proxy* is connected, and can only guess at a cut. Argued. |
| **Each attempt carries the end of its lease** | Chosen. It needs nothing of the proxy afterwards. `CANCEL` then serves only to learn the verdict. |

The first option was measured, since the proxy worked before leaders enforced deadlines. In the seven cases of TestALateWriteThroughAProxyNeverEntersTheLog, the late `DEL` took effect in five: all but those with a frozen proxy. With deadlines it does in none.

The end is a reading of the proxy's monotonic clock, so no wall clock is involved. The node learns the offset from `ENCODED CLOCK`: twice in the greeting, and then every two seconds.
A delayed sample can only make the offset too large, so it takes the least of the last five. The least of all samples would refuse writes for ever once either clock had drifted.
An election is no cut: the proxy renews while it hears most of a group's replicas. A fixed 400 ms would have turned each slow election into errors.

## Measured

Three nodes, the proxy and the clients shared four cores, on a machine with other work.

- **20 kills, 20 freezes and 20 cuts** of a leader, each until every caller had moved on, with eight callers in each of redis-py, ioredis, node-redis and go-redis, at their default settings: at least 258,000 calls, none wrong, no error.
  Their slowest calls took 223 or 224 ms, and that of a Go client beside them 223 ms (`go test ./e2e -run NoticeNoFault -proxy-faults 20 -v`).
- **The audit** with `-proxies 2 -rate 8000 -plans kills,pauses,partitions,power-cuts`, on five or six nodes: 1,027,110 calls in all and 688 elections, with no answer wrong or late.
- **TestSoak** with `-soak 60s -soak-proxy`, which has values of up to 150 KiB: 53 faults, and 427,216 writes and 337,043 reads judged, none wrong.

Speed was measured with redis-benchmark, three times each and alternately, and not tuned. It does not check replies; the proxy's metrics showed no refusal.

| 16 connections, pipelines of 64 | At one node, a second | Through the proxy, a second | For each of the proxy's core-seconds |
|---|--:|--:|--:|
| `SET`, random slots | 179,000-207,000 | 158,000-166,000 | 175,000-187,000 |
| `GET`, random slots | 551,000-595,000 | 373,000-411,000 | 211,000-229,000 |
| `SET`, one slot | 284,000-288,000 | 261,000-295,000 | 498,000-546,000 |

So writes to random slots miss the aim of 200,000 by about a tenth. A lone `GET` took a median of 0.119 ms at its leader, and 0.175 and 0.191 ms through the proxy, in two runs.

Those figures are from before leaders enforced deadlines. All but TestSoak were then taken again:

- The stock clients made at least 236,000 calls with none wrong and no error. Their slowest took 222 to 227 ms, and the Go client's 224 ms.
- The audit judged 1,025,995 calls and 704 elections, with none wrong or late. None of 140 late writes took effect.
- The three rows gave 170,000-173,000, 215,000-219,000 and 459,000-465,000 for each core-second. The proxy added 0.06 ms to a lone `GET`.

## Limits

- A proxy's IDs die with it, so a library's resend after the *proxy's* death is a second write. Only an ID from the caller mends that.
- A write that takes over 400 ms to reach its node is always late. It needs `REQ`.
- If a sequence's transcript is gone when the proxy asks for it, its reads get `REFUSED`, as at a node. Replicas keep it for five election timeouts at least.
- A split `MGET` waits for its connection's earlier commands, and holds up the later ones. A place in the line of each of its slots would avoid that, but a call has only one.

## Tests that changed

| Test | Now |
|---|---|
| TestAnswerAfterATransactionsIsDecoded, TestAClientsGroupsShareTheirRefusals, TestAReadThatFailsGetsNoItems, TestAnUnansweredCommandDoesNotGrowTheTagRing | Moved with the engine, under the same names and with the same checks. |
| TestATransactionWhoseReplyIsOutOfReachHasWon | Its decoding is checked in the engine under that name. TestAnExecutedTransactionHasWon checks `Won` in the client. |

## The independent check

A model that had not written the proxy tried it on real processes. The four tests that moved have the same names, and no other was removed or loosened.

| Tried | Result |
|---|---|
| The proxy is cut off with the leader and one follower of five, for 600 ms, and the others sell the seat | **Its `DEL` was executed after the heal.** Any replica's pong renewed the lease while the proxy knew of a leader. Now only service does. After 75 ms without any, it sends a read, and asks the voters who leads. |
| The same, but the proxy reaches every node | **Our first mend, which counted pongs, let 6 `DEL`s of 7 in.** We guessed that it had missed the election, and counted only voters whose answer to `LOCATE` held: 8 of 10. So the voters had most likely not yet missed their leader, and their word for one proves nothing. Counting only voters that had no leader left 1 of 8. So no word counts, and a failover of over 400 ms now gives `NOTAPPLIED`. |
| Plain writes after a `restore`; a wrong wall clock | They got `UNKNOWN` or `id-ahead`, though a node served them. The proxy now reads each group's date with `ENCODED DATE`, at its start and each second of use, and carries it forward by its monotonic clock. To retry after `EXPIRED` under a later date would be wrong, since that answer does not say that the write failed. |
| The proxy's machine is suspended (by reading only) | A lease outlived that, and nodes then took new leases for old until their five samples were replaced. The proxy now uses the clock of [journal 77](77-a-lease-for-each-plain-write.md#the-independent-check), and `ENCODED CLOCK` answers with the node's, as a witness. If every clock stops, it learns that from a node that it has met before, at the next sample or connection. |
| Random pipelines of `SET` and `GET`, with values of up to 900 KiB | Held. |
| The authority's file is replaced while the proxy runs | Held: the next connection uses it. |
| Two proxies and one ID | The authors' test holds. By reading, only an ID of the proxy's own, or one with `FAILFAST`, is called not applied without a node's word. |
| Whether the checks accept `NOTAPPLIED` too easily | Both held such a write to having no effect. But the audit took any reason at any time, so `proxy-refusal` now asks for its cause. TestSoak dropped its model at a write's `NOTREADY`, and now holds that to having no effect too. |

TestOnlyTheSilenceOfMostReplicasIsACut demanded that the pongs of two replicas renew a lease, which is the fault above. TestOnlyServiceShowsThatAGroupIsWithinReach replaces it, and is stricter about what renews one.
That a failover costs no write is checked by TestStockClientsBehindAProxyNoticeNoFault.

With that rule, 36 cuts of the three kinds let none of 108 late writes in, at the proxy or at the two nodes. The audit's `partitions` plan through two proxies judged 149,410 calls and 50 elections, with none wrong or late.
