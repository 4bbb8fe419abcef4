# A fair shot for etcd

Several bars are ratios to etcd, and a ratio is easily won by running the rival badly. So wherever there was a choice, `compare/` makes it
in etcd's favour. The choices are argued, not measured, unless a figure is given. The figures are from rehearsals at 1,500 operations a second
on a busy machine; `results/` is for real runs.

| Choice | Why |
|---|---|
| etcd's own `main`, five processes, fsync on, gRPC on a port of its own | As it is deployed. Sharing the port with HTTP adds a multiplexer. |
| Verdict's election timeout, and a heartbeat of a tenth of it | The ratio of etcd's defaults. |
| An 8 GiB quota, and compaction of what is older than 30 s | The default 2 GiB would stop it within minutes. |
| 100,000 entries between snapshots, and as many kept | A member that was away for seconds catches up from the log. |
| Eight clients, each over all members, redialling within 0.5 s | No one connection limits it. gRPC's own backoff would shun a restarted member. |
| One lease for all holds of 250 ms | A lease for each hold would double its writes. Holds then last up to a second too long. |
| A seat map is one read-only transaction | It is linearizable, and stays out of the log. |
| At most 500,000 keys, and a fifth of Verdict's rate during faults | It should meet a fault unhurried. |
| Its best throughput at any latency, against Verdict's at a set rate | The best of closed loops with 1 to 16,384 in flight, short ones too. |
| No history | Its generator does less work than Verdict's. |

## How long does a paused leader keep etcd's writes waiting?

As long as we like. etcd's client keeps sending a fifth of its requests to the paused member, and those are answered only after it wakes.
With a pause of 6 s the slowest reply took 11.3 s: the pause, and then etcd's request timeout. After a kill or a partition it took 5.4 s, the timeout alone.
Ratios therefore charge etcd no more than that timeout. A fault must also outlast it, or waking the leader would rescue the writes; hence 6 s, for both stores.

With a deadline of 250 ms and blind retries, etcd settled in 0.37 s after a kill and 0.76 s after a pause. The price was 2 and 56 wrong or doubled results.
Both figures go beside the ratio, since that is how a careful operator would run it.

## Which writes did a fault hit?

The generator's timeline tells writes apart only by interval, which flatters a p99 when an outage is as short as an interval. So each write is
kept, and a group counts as recovered only by a commit in a later term.

That count found a flaw in our own tools. A partition "hit" 2,559 writes where about 100 were expected, and none was slow. The fault proxies named a caller when
it connected, most nodes connect before the names are known, and so nothing had been cut. Names are now looked up at each use,
and a fault after which the victim still leads voids the run.
