# A fair comparison with etcd

Several of our targets are ratios to etcd, and a ratio is easily won by running the other store badly. We meant to make every choice in etcd's favour.
A review found that the comparison of failovers was unfair all the same. This entry says how, and what replaced it. `results/etcd.md` at 7ce2934a has the figures.

## What was unfair

- **The faults differed.** etcd had three of 6 s, and Verdict 20 of 1 s. An earlier version of this entry said "6 s, for both stores", which was false.
  etcd's client keeps sending a fifth of its requests to a paused member, so its time grows with the length of the pause.
- **The README showed only etcd's worst client**, which has no deadline: 5.4 to 8.9 s. This entry had promised to count at most etcd's request timeout, and to print the
  time with retries beside it. The README did neither, although we had measured 292 ms for a kill.
- **We tried one deadline**, 250 ms. Without health checks it proved the worst of the usable ones: a retry may go to the failed member again, and each such try costs a whole deadline.
- **We tried only blind retries**, and counted their wrong results. A careful user would make the write idempotent.
- **Our etcd client had a bug.** A retried hold kept the lease of its first attempt, and could not succeed once that had expired. It may be why etcd "never" recovered from a cut. We did not repeat that run to see.
- **Verdict had 64 groups and etcd one**, so a fault struck a fraction of Verdict's writes and all of etcd's. The loads differed too.

## What we do now

The scenario `equal` has one set of flags for both stores, so the faults cannot differ again. The old scenarios no longer run etcd.

| Question | Options | Choice |
|---|---|---|
| How long is a fault? | 6 s outlasts etcd's request timeout. After 1 s a waking leader rescues some writes. | Both. With retries the length hardly matters. The README shows 6 s, and says what that does to the client with no deadline. |
| Which load? | At 1,000 to 4,000 operations a second on 8 cores, etcd's slowest writes took 212 to 273 ms. At 6,000 and 9,000, up to 580 and 447 (two faults each). | 2,000, where etcd has room; and 8,000 as a second table. |
| Which writes count? | Those that the fault *hit* (below), or all from the fault until a second after its end. | All. The first leaves out writes that go to a paused member after the election, and any backlog. |
| How many groups? | One is like etcd. With 64, each group gets few writes, and the first may come well after the fault: the median pause cost 188 ms, not 218. | Both. |
| Which deadline? | 10, 25, 50, 100 and 250 ms, with four clients. | 25 ms: the best or within 6 ms of it in the median, for every client. At 10 ms two clients overloaded the cluster for good. |
| Which heartbeat? | 20, 5 and 2 ms: medians of 236, 275 and 247 ms. | 20 ms. We had guessed that finer ticks would help, by making split votes rarer. The worst fault improved, and the median did not. |
| How is a retry made safe? | Read the seat back, or record the result under a request ID in the same transaction. | The record. Reading back cannot stop a late first attempt from taking a seat that has since been released (argued). It costs a key for each write, kept for 30 s. |
| How is a failed member avoided? | gRPC's keepalive cannot be set below 10 s. A client for each member, with probes, can act at once. | Shown with and without probes. They matter most where the deadline is long. |

## What we learned

We had believed that Verdict was over 20 times faster after a pause or a cut. It is at most about 1.4 times faster in the median fault than the best etcd client of each table, and in one etcd is slightly ahead.
Both wait for the same election timeout. The large lead is real only when a process dies on a machine that stays up.

We had also taken etcd's wrong results for our main advantage. They belong to the blind retry: the idempotent one gave none in any trial.
What remains is that Verdict needs no such client, and no deadline fitted to the load. etcd's best deadline was 25 ms at one load and 100 ms at four times that.

## The same election timeout was unfair too

Later, Verdict began to replace a leader after [20 ms of silence](61-one-view-of-health.md), while etcd still waited 200 ms. The setting was equal, but the wait was not, and
our table showed Verdict six to nine times faster after a pause or a cut. One run of etcd with 20 ms closed most of that gap.
So each etcd setup now names its own timeout, heartbeat, deadline and pause between retries. `results/etcd-timeouts.md` at 7ce2934a has the figures.

| Question | Options | Choice |
|---|---|---|
| Which timeout? | 5, 10, 20 and 50 ms. The median pause took 23, 34, 35 and 74 ms, against Verdict's 30. | All are published. 5 ms has the best medians, but held 2 needless elections in 20 s of light load. 10 ms is the shortest that held none there, and 20 ms the shortest that held none at any load. |
| Which deadline? | 3, 5, 10 and 25 ms. At a timeout of 10 ms their medians were 42, 33, 35 and 32 ms, and their worst 71, 142, 67 and 79. | 10 ms. |
| Which pause between retries and probes? | 10 ms, as before, is as long as the election. The median was 49 ms with it, and 43 with 1 ms. | 1 ms. |
| How is the cost measured? | With the client that recovers fastest, or with one that suits the load. | Both. Near capacity the first did not finish, so it cannot show what the timeout alone costs. |

We had expected a short timeout to cost etcd elections and throughput under load. At 20 ms it cost neither, on one machine and in trials of up to 20 s.
So most of our lead after a pause or a cut came from etcd's setting. What remains is the kill (6 ms against 16 to 35), a shorter worst fault, and that
Verdict needs neither a timeout nor a deadline fitted to the load.

## etcd's settings

These choices are argued, not measured.

| Choice | Why |
|---|---|
| etcd's own `main`, five processes, fsync on, gRPC on a port of its own | As it is deployed. Sharing the port with HTTP adds a multiplexer. |
| An 8 GiB quota, and compaction of what is older than 30 s | The default 2 GiB would stop it within minutes. |
| 100,000 entries between snapshots, and as many kept | A member that was away for seconds catches up from the log. |
| Eight clients, each over all members, redialling within 0.5 s | No one connection limits it. gRPC's own backoff would avoid a restarted member for long. |
| Attempts with a deadline use `WithRequireLeader` | A member with no leader refuses them at once. |
| One lease for all holds of 250 ms | A lease for each hold would double its writes. Holds then last up to a second too long. |
| A seat map is one read-only transaction | It is linearizable, and stays out of the log. |
| No history | Its generator does less work than Verdict's. |
| For speed: at most 500,000 keys, and its best throughput at any latency | The best of closed loops with 1 to 16,384 in flight, short ones too. |

## Which writes did a fault hit?

The scenarios that measure Verdict alone report the writes that a fault hit.
The generator's timeline tells writes apart only by interval, which flatters a p99 when an outage is as short as an interval. So each write is
kept, and a group counts as recovered only by a commit in a later term.

That count found a flaw in our own tools. A partition "hit" 2,559 writes where about 100 were expected, and none was slow. The fault proxies named a caller when
it connected, most nodes connect before the names are known, and so nothing had been cut. Names are now looked up at each use,
and a fault after which the victim still leads voids the run.
