# 158. Stores that miss the cache

At the peak on 32 cores, in percent: the runtime 18, `kv` 16, system calls 14, `api` 9, prefetching 5, `replica` 4. No function of ours has over 5.

By lines, the largest were ones that do nothing: `return p`, a call of `Record`, the copy in `strconv.AppendUint`. Go stores a large struct field by field, and then copies it 16 bytes at a time.
Such a load must wait until the stores have reached the cache, and they wait behind any earlier store that has missed it. The machine has no counters, so this is inferred from where the samples fall.

Times are of a busy Xeon, old and new in turn.

| Change | Before | After |
|---|---|---|
| A read takes the record that its prefetch has found, if the key is the same, and records are asked for eight ahead. `BenchmarkRead`, 64 groups of 8,000 keys, ns | 301; 303; 318 | 226; 202; 191 |
| The ends of arrays are prefetched for writing, and outcomes and places go by pointer. `BenchmarkSale`, ns a write at a follower | 747; 795; 704 | 722; 641; 552 |
| The same at a leader | 1,916; 2,076; 1,806 | 2,003; 1,763; 1,506 |
| All of those, and the small ones below. The sale on five cores: the servers' time over the generator's | 2.76; 2.86 | 2.70; 2.66 |

That ratio is steadier than either time on a shared machine. So the sale gains about 5%.
Too small to measure alone, at 0.3 to 1% of the profile each: the feed reuses its blocks; commands, groups and frames avoid the slow paths of maps; a bundle's whole answer is prefetched.

## Not kept

| | Gain | |
|---|---|---|
| Prefetching a replica when it is first touched, messages before they are delivered, and the log's records (0383b87c) | 1% on five cores; none on 32 | Removed |
| Profile-guided compilation | The sale: 2, -2 and 9% on five cores, and 2 to 5% on 32. Loading: 8, 19 and 5% | A build with a new profile takes 141 core-seconds. See [124](124-the-pace-by-load.md) |

## What is left

With the runtime's time charged to its callers, on five cores: `kv` 15%, sockets 10, etcd/raft 10, `api` 7, `message` 7, `replica` 7, the disk's calls 4, `node` 4.
An entry costs 105 to 150 µs on five nodes, whatever it holds. That is a fifth of the peak's time, and etcd/raft makes two thirds of all allocations. We found no single gain of over 2%.

No test was changed.
