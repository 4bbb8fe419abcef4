# 410. The bars of speed, at the end

594f33a5 ran in turn with 1b9dac7c, three times each; [the results](../results/current.md) have every run. [Entry 321](321-the-bars-of-speed-again.md) has the roofline for 470 clients.
A missed bar needs two different designs that were built and measured, and its present limit.

| Bar | Now | Designs, with their entries | The limit |
|---|---|---|---|
| 470 clients: twice the rate, and twice for a core | **1.56; 1.66** | Homes, and longer waits at leaders ([265](265-homes.md)); fewer frames between nodes ([318](318-few-packets-between-nodes.md)) | Each home visits each group for about six reads. Raft, frames, parsing and replying are half of the time. |
| …half the client's time | **0.62** | Homes; fewer ticks, and prefetching ([268](268-what-470-clients-cost.md)) | First touches of 30,000 groups' memory in one process |
| The peak: 1.4 times, in rate and for a core | **1.10; 1.09** | Bundles ([266](266-bundles.md)); more loops, a longer period, prefetching ([320](320-what-did-not-pay.md)) | A flat profile, with 25 of 32 processors busy |
| Twice a durable Valkey | **1.5 to 1.7** | Only those of the peak | The same |
| One show: 2.4 times the holds | 4.1, by `TryHold` | Reading first, and cheap losers at the leader ([280](280-a-hold-that-reads-first.md)) | Met |
| 240,000 a second: 0.65 of the cores | **0.82** | A follower's short path, one sync, one check ([274](274-what-rounds-cost-now.md)); other periods (321) | An entry for three writes, on five cold replicas |
| …0.75 of the write p99 | **0.92** | Shorter rounds (274); a shorter intake (321) | Not traced |
| 10,000 connections: 1.6 times for a core | **1.26** | Fewer cold objects; a slower pace ([329](329-what-an-ordinary-connection-costs.md)) | Two system calls and some twenty cold objects for each call |
| `valkey-benchmark`: twice the share of Valkey's rate | **1.0 to 1.1** | Short rounds; loops that come sooner (329). Neither was kept. | Each call is a round of its own |
| 1,024 groups: 70% of 64 | **39%** | Checks by the node ([272](272-one-check-for-a-node.md)); only writes wait, and fewer heartbeats ([273](273-many-groups-again.md)); prefetching (320) | A round for each group; only a shared log would remove it |
| Bytes between zones: 0.36 | 0.35, which is 163 bytes and not 150 | Reading in the zone ([267](267-reading-in-the-zone.md)), which is an option; not measured again | Met as a ratio. Values must reach other zones. |
| Scripts: three times Valkey's time | 0.6 to 2.8 on many tags; **2.3 to 4.1** on one | A faster interpreter ([326](326-a-faster-interpreter.md)); rests by real time ([327](327-scripts-rest-for-their-real-time.md)) | One shard, and boxed values |
| No failover slower | A kill 33 ms against 38, a freeze 64 against 75, **a cut 81 against 68** | [258](258-failovers-after-the-speed-work.md), [310](310-failovers-among-many-clients.md) | The cut's ranges overlap, and at a light load the builds are equal. |

## What the record lacks

- **10,000 connections have only one real design.** The slower pace was one run, with no check that the node took that pace.
- **`valkey-benchmark` has two settings of the pacer,** with one run each. The design that could reach the bar, one message for all groups, was not built.
- **The ratio to Valkey has no design of its own,** and the light load's p99 has no measured cause.
- Bundles of writes were weighed in a profile, and not built.
- The peak was not run beside a busy neighbour, and 1b9dac7c has no figure for a failover among 470 clients.
- Some changes were timed only together: four in 326, four in 329, two in 310 and two in 268. The rows of 318 add up changes, with one run each.

## What a quiet host corrected

**The peak gained a tenth, and not a half.** Entry 321 had 1.53 on a noisy host, where the release stalled. In a run of a minute, the one quiet pair also gives 1.10.

**The proxy's pipelined `GET` is not 13% slower.** Six runs had a median of 185,000 a second against 192,000, with ranges of 173 to 197 and 185 to 217. Three on a noisy host had 164 against 154. A loss of a few percent is possible. No change was aimed at it.

## A stall in runs of a minute

Of six runs of 594f33a5 at 2 and 2.4 million a second, three left 0.05 to 0.23% of the operations without a result, at a p99 of 196 to 692 ms. The median was usual, and the host withheld at most 0.1 cores.
The generator drops what exceeds 500,000 in flight, so a stall of a quarter of a second would be enough. The script adds up all kinds of failure, and kept no timeline.

That left a regression possible, since 1b9dac7c had not run these two loads. [The last such runs](204-the-final-figures.md) had one failure in six, when the host withheld 44 core-seconds.
In that sitting 1b9dac7c also stalled once, for 350 ms at 700,000 a second.

So 1b9dac7c and 14176ecd then ran both loads in turn, on a fresh machine. These are all the runs, in order, and none gave a wrong answer.
A cell has the operations without a result; the write p99 in ms; and the cores that the host withheld.

| Sitting | Build | 2.4 million a second | 2 million a second |
|---|---|---|---|
| First | 594f33a5 | **327,970**; 692; 0.1 | **63,476**; 692; 0 |
| | 594f33a5 | 0; 30; 0.4 | 0; 50; 0 |
| | 594f33a5 | 0; 27; 0 | **61,574**; 196; 0.1 |
| Second | 1b9dac7c | **2,909,863**; none; 0.5 | **49,947**; 1,548; 0.6 |
| | 14176ecd | 0; 52; 0.5 | **212,009**; 78; 0.1 |
| | 1b9dac7c | 0; 32; 0 | 0; 32; 0 |
| | 14176ecd | 0; 22; 0 | 0; 35; 0.2 |
| | 1b9dac7c | 0; 27; 0 | 0; 115; 0 |
| | 14176ecd | 0; 23; 0 | 0; 53; 0.1 |

**No regression shows.** In turn, the release left operations without a result in two runs of six, and 14176ecd in one. The new build had the lower write p99 in five pairs of six, and did more for a server core-second in all six.

**The stall is not mended, and its cause is not known.** No change between 594f33a5 and 14176ecd was aimed at it, so the better figures may be chance.

- Six runs of each cannot show which build stalls more often. The two new builds together failed in four runs of twelve, the same share as the release.
- The release failed only while the host withheld half a core or more. The new builds' four failures came with at most 0.1. That is an average over the run, which can hide a short pause, and it says nothing of the disk.
- All three failures of the second sitting fell in its first 315 s, which points to the machine but does not prove it.
- Both loads together, with starting and stopping their clusters, took 157 to 158 s with 14176ecd, and 147, 149 and 158 s with the release. That was not traced.

The next step is a run that keeps the timeline, the kinds of failure and the nodes' sync times.
