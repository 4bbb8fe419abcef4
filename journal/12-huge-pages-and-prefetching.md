# Huge pages, and waiting for memory

The figures come from a 32-core virtual machine that was busy with other work.

## A killed node should be missed at once

Linux frees a process's memory before it closes its sockets. From SIGKILL until a peer saw the connection close, with 2 GiB in use:

| Blocks from | Three runs |
|---|---|
| The Go heap | 105, 103, 144 ms |
| The arena, in huge pages | 14, 13, 12 ms |

This needs transparent huge pages set to `madvise` or `always`. The arena's first 32 MiB stay in small pages, so an idle
process pays nothing for them: 65 groups of ten keys added 1.5 MB to one.

## What huge pages cost

We had expected the first touch of a huge page to take about 100 µs. Here it often took 5 ms or more, and the whole loop
waited. Now a goroutine faults in the next page while the current one fills. Over 300,000 entries of 40 writes that grew a
group to 1 GB, three runs of each:

| | Entries slower than 1 ms | p99.9 |
|---|---|---|
| Faulted by the writer | 464, 64, 33 | 4.6, 0.35, 0.32 ms |
| Faulted in ahead | 94, 21, 14 | 0.17, 0.16, 0.16 ms |

The slowest entry still took 6 to 9 ms. The first page of each region is not faulted in ahead.

## Prefetching

A read is a chain of cache misses, from slot to record, and its cost rose by 72% between half a million keys and five
million. `ExpectRead` and `ExpectWrite` announce a batch, whose slots and then records are touched together. With
batches of 16 uniformly random keys (`BenchmarkRead` and `BenchmarkApply`, one run each, building the request included):

| ns a request | Read | Read, announced | Write | Write, announced |
|---|---|---|---|---|
| 1,000 keys | 124 | 162 | 504 | 611 |
| 0.5 million keys in 64 groups | 440 | 238 | 1,249 | 1,211 |
| 5 million keys in 64 groups | 756 | 260 | 2,006 | 1,170 |

It costs a little where everything is in the cache already.

One guess was wrong. The lookup of the request ID was 12% of `Apply` in the profile, so we prefetched its slot too. That gave
1,125, 1,189 and 1,096 ns, against 1,136, 1,186 and 1,097 without, and was taken out.
