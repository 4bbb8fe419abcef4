# 231. One dead group must not stall a gateway

A model that tried the public bug reports of similar systems found this (reports7-4). The proxy kept each read of a group without a majority for its whole timeout of 2.5 s, however long the group had been down.
That fills a library's pool, or delays every reply on a shared connection. go-redis failed 3,877 of 14,765 requests to *healthy* groups.

## What counts as down

| Evidence | |
|---|---|
| One read has waited in vain for half the timeout | The finder's sketch. An overload that ends in an election looks the same. It left writes waiting, for 400 ms or 2.5 s. |
| The group has served nothing for some time | So has an overloaded one, or one behind a proxy that was paused. |
| A node says that it knows no leader | It says so in every election. |
| **The proxy's own probes have found no leader, one after the other** | Chosen, as `front.Outage`. |

A group that has been asked in vain for an election timeout is probed. Each probe is a read that needs no credit, and waits for two election timeouts.
One that is served, or that ends while a leader is in reach, ends the suspicion. So does the news of an election. A probe counts for no longer than it was meant to wait, so a pause of the proxy proves nothing.
The group is down after the longer of ten election timeouts and `--timeout`. The first outlasts split votes. The second keeps the choice of a user who would rather wait out a restart.

A line refuses only between two batches. Nothing that it refuses has an open attempt, or passes an earlier command on its slot, so the refusal is true.
A client's own ID gets `NOTREADY`, since another copy may exist. Declining through the engine, as after a timeout, would have said `unknown` whenever most replicas are silent.
A first version still sent `FATE` on, guessing that the replica that is left could tell an outcome. It cannot: without a majority, it says `unknown` even of a write that it has applied. So the proxy says that at once.

## Gain

Five nodes and the proxy on two cores of a busy machine, with two nodes killed. One request in 64 goes to a dead group, at 1,000 a second. These are the 7,875 requests to healthy groups, in three runs each, in turn.

| | 1b9dac7c | The sketch (the finder's runs) | Now |
|---|--:|--:|--:|
| Pool of 20: median, ms | 2,706; 3,896; 2,363 | 1 | 2; 2; 2 |
| One connection: median, ms | 2,636; 2,685; 2,656 | 217 to 225 | 2; 2; 1 |
| One connection: over 400 ms | 7,815; 7,875; 7,813 | | 0; 0; 0 |

## Costs

- **The first seconds still stall.** A group is known to be down after about 3 s at the defaults, and what was sent by then waits out its timeout. The runs above begin after that.
- A command that comes in the last 2.5 s of a long outage used to be served late, and is now refused.
- A dead group is probed until it returns, even if no client asks. Meanwhile the proxy also asks its voters for the leader at each beat of the leases, as it did only while requests waited. That load was not measured.

**Tests.** TestWhenAGroupIsKnownToBeDown, TestASlowGroupIsNotDown, TestADeadGroupHoldsUpNothingAtTheProxy.
