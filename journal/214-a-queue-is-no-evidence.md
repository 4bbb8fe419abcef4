# 214. A queue is no evidence

A plain write holds a lease, so that it cannot run long after its client has given up. Each fix of a late write added a guess at what a client is, and each guess refused more clients that were only waiting.

**The rule now:** refuse on evidence of a hang-up or a fault. Where the evidence is hidden, look for it.

## The problem

A model that tested 1b9dac7c sent 18 loads from redis-cli, redis-benchmark, redis-py, ioredis and go-redis, at their defaults and with no fault. Three nodes, the proxy and the clients shared three busy cores.

| Loads with errors | Valkey 9 | d0d74786 | 1b9dac7c |
|---|--:|--:|--:|
| Through the proxy | | 6 of 18 | 10 of 18 |
| Directly | 0 of 18 | 1 of 18 | 3 of 18 |

One go-redis pipeline of 400,000 `INCR`s lost 31 and 53% of its writes, and a pipeline of slow scripts at a node 95 and 97%. Many refusals said `no-leader` while every group had one. In a load of 800,000 small writes, a healthy proxy said `UNKNOWN` up to 12,203 times.

There were two causes. A client whose input fills TCP's window could have hung up unseen, so 400 ms without a reply ended its leases ([sight-1](bugs/sight-1-plain-load-hides-a-client.md), [doubt-1](bugs/doubt-1-unread-replies-hide-a-half-close.md)).
And the proxy took in 64 MiB of commands, timed each from its arrival, and refused what it had no time for ([gateway-5](bugs/gateway-5-a-pipelines-timeouts-added-up.md), [scout-1](bugs/scout-1-a-steady-stream-is-taken-for-a-pipeline.md), [scout-2](bugs/scout-2-a-stream-with-a-huge-backlog.md)).
