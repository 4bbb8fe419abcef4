# 279. The scripts of plain writes, again

The model that wrote entries 275 to 277 ran these after them, at e92476df and 4c9d7327. So this is no independent check. Nodes, proxies and clients shared three cores of a busy machine, and each was run once.

| Script or test | Result |
|---|---|
| gateway-2, gateway-5 in both forms, history-3, history-8 | They exit with 0. gateway-2 judged 606 of 26,099 pipelines, and history-8 only 6; the others had errors, from the faults. |
| reports7-1, -3, -4, -7, -10 | They exit with 0. |
| gateway-12 | It exits with 2. See below. |
| plain-1, at the proxy and at a node | It exits with 1, for one load of 18. That takes 9 s, and go-redis resends it after 5. 53 and 66% of the copy got `COPYREFUSED`, and nothing ran twice. |
| Four libraries load a million keys each through the proxy, with and without TLS | No error. |
| 20 writes are on their way through a proxy when all nodes die, and four return | Before, all got `UNKNOWN` after 2.5 s. Now all get a true `NOTAPPLIED`, when the grace period ends. |

## gateway-12

It sends an `MGET` that must wait for a dead group, and a `DEL` behind it, and then hangs up. A copy that prints the replies shows why it breaks.
In the second trial the proxy knows the group to be down, so `REFUSED` and the `DEL`'s `1` arrive before the hang-up. That `DEL` was not late.

Another copy has a proxy of its own for each trial, keeps every assertion, and also demands that no reply comes before the hang-up. It exits with 0.

## The audit

Seed 58, at a rate of 3,000, with two proxies:

| Plans | Calls | Wrong | Late |
|---|--:|--:|--:|
| `kills`, `pauses`, `partitions`, `unsynced`, `proxy-faults`, with the three adapters | 767,904 | 0 | 0 |
| `upgrade` from 1b9dac7c, with the adapters | 764,937 | 156,773 | 71 |
| `upgrade`, without them | 609,131 | 0 | 55 |

The second row was a mistake of ours. 1b9dac7c does not know `ONCE`, and says `ERR`. The judge takes that for the reply of a write that has run, and its replay of the tag is then wrong throughout. We read only the first few cases of four checks.
So adapters must wait until their nodes or proxies are upgraded.

The 55 late calls had no answer for 1.0 to 1.2 s. They were not traced. The slowest verdict after an election took 329 ms.

## A test that failed by chance

Under the race detector and beside busy loops, TestAHiddenHangUpEndsALeaseWithinItsBound failed in 7 of 20 runs at ec79676d. Its client was last seen 5 to 12 ms after it had closed.
The test is older than reading ahead. Its 20 MB now fit in the lookahead, so the client could close while the node was still taking its input, and the hang-up was only on its way.
It now sends twice what the lookahead holds, and closes once the node has stopped reading. Its assertion is the same. It passed 20 of 20 such runs, and fails if a client out of sight is taken to be there. [Entry 300](300-a-review-of-connections-and-changed-tests.md) has a second model's check.
