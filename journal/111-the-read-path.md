# 111. The read path: bundles, and a hot group

Reads are five sixths of the sale. One needs about 0.65 µs of processor time, and took 4.0 at d6876b1. One group served 0.49M operations a second while 25 cores were idle.

"Four cores" below is five nodes and the generator on four cores of a busy Xeon: 100,000 keys, closed loop, runs of 2 to 3 s, old and new in turn. Only the cost for each operation means much there.

## Bundles

A tagged connection keeps no order. So a read of values may join an earlier one for its group, as long as that has not been submitted: its keys are added to the query.
A call, a request, the shard's mail, the origin's queue and the wake-up are then paid once. A lone read goes as before, and waits for nothing. Ordinary connections are not bundled, so their order on a slot is untouched.

| Thousands of operations a server core-second, four cores | Without | With |
|---|---|---|
| `flash-sale`, 20,000 in flight | 82, 91, 91 | 93, 97, 100 |
| Reads only | 139, 165, 159 | 155, 186, 150 |

The prototype had gained 13 to 25%, and had two faults:

- **It counted a bundle as one read.** Now each read is charged to the credit and to the memory account as it joins. One that would have to wait does not join, and takes the old path, which knows how to wait and to shed.
  The metrics, and the origin's test for a crowd, count commands too. Placement's measure of a group's work cannot see commands, so it now counts keys.
- **Large values could push a bundle over the limit on a reply.** Now its limit is the sum of its reads' reserves, at most 128 KiB. If the answer does not fit, each read runs again alone, and only the large ones go on to ask for room.
  That costs one more round, until the connection's guess at the size of values has risen.

The prototype also opened every bundle with 32 KiB. Here the buffer is chosen when the bundle is closed, and is no larger than the reserve.
A replica's stride of prefetching is now measured in bytes of queries, since 64 bundles have more keys than the cache holds.

## Where a read's time goes

We expected more large gains in `api`, `reply` and `kv`. The profile of reads only, with bundles, on four cores, has none:

| | Share |
|---|--:|
| Parsing and starting | 8% |
| Lookups, with their cache misses | 8% |
| The copy to the origin | 2% |
| Encoding replies | 6% |
| Clients' sockets | 3% |
| Peers' sockets, frames and messages, nearly all for confirmation | 26% |
| The rest of the shards' turns | 17% |
| Loops, scheduling, the runtime, all else | 30% |

So about a quarter is work for each read, and none of its functions has 3%. The rest is paid for each *round*, and a load without writes is not paced, so its rounds are small.

**Tried: pacing by rounds of confirmation too,** so that a group that is read counts for the pacer as one that is written. Reads only went from 155, 186, 150 to 173, 211, 167 thousand a core-second, and the sale from 93, 97, 100 to 105, 91, 113.
It adds a wait at light loads, whose cost was not measured, so this entry does not adopt it.

**Not built: one confirmation for each pair of nodes.** Its prototype gave no throughput, and a median of 8.9 ms for 12.4 at the peak. It changes a rule of safety, and shards now run at the same time, so a node's epoch would have to be ordered against all of them.
That needs the proof and the simulator first. The 26% above is the most that it can save.

## A hot group

**Encoding entries once for all followers: not built.** With writes only, encoding the appends for all four followers is 0.9% of the leader's time, now that the log holds effects. Checksums are 0.8%, and the sockets 4%.
The leader's shard is 54% of it, and flat: evaluating 20, applying 10, taking proposals 8, answering 3, sending 3.

**Spreading reads.** Followers gave a hot group 1.3 to 1.7 times as much, and cost an even sale a fifth ([entry 35](35-reads-at-leader-or-followers.md)). The client now decides for each group (`settle/heat.go`). A group is hot if both hold:

- It has over half of the client's reads. The hottest group of `flash-sale` has 14%.
- In two periods of 25 ms in a row, its average read took 2 ms more than twice its best. So a distant leader does not count, nor does one hiccup, nor a caller with one read at a time.

It stays hot until its share falls below a third, or its rate to a quarter, or for 10 s without a queue. It cannot end as soon as the queue has gone, since spreading is what removed the queue.
A follower still asks the leader for the read index, so nothing changes for safety. The proxy has one batch out for each connection and slot, so its order holds wherever the batch is answered.

| Signal | Why not |
|---|---|
| The node's grant (argued) | It shortens only at a queue of tens of milliseconds, and in an even overload too. |
| Reads outstanding, or a rate (argued) | With 200 gateways each has few. Behind a distant leader one has many. |
| The *quickest* read of a period, as in CoDel (tried) | A closed loop comes in bursts. With a median of 11 ms, the quickest read of most periods took under 4. It took 0.6 s to trigger, by chance. |

A client that has never seen its leader without a queue knows too high a best, and spreads late or never. A client that is itself short of processor time spreads for nothing.

### Measured

A quiet 32-core machine, five nodes, 60,000 keys, three runs of 3 s each in turn. Both sides have bundles. The generator checked every answer, and none was wrong.

| | At the leader | Spread when hot | Bar |
|---|---|---|---|
| One group, the mix, 10,000 in flight: thousands a second | 737, 705, 718 | 800, 783, 794 | 1,200: **missed** |
| The same, a server core-second | 180, 169, 178 | 163, 156, 159 | |
| One group, writes only, 5,000 in flight | 228, 234, 235 | no reads to move | 400: **missed** |
| `on-sale` at 710,000: served | 593, 632, 680 | 706, 707, 704 | |
| Operations left unserved | 307,174; 90,421; 0 | 0 | |
| Write median, ms | 102, 175, 93 | 14, 13, 13 | |
| Write p99, ms | never, never, 228 | 69, 88, 89 | 10: **missed** |

The `on-sale` figures are of all groups together, in the first 3 s after the opening. The quiet groups were not judged by themselves.

We had expected 1.3 times or more in the closed loop, and got 1.1. Over 23 cores stay idle. The likely limit is the leader's shard, which is one thread, and which spent about 4 µs on a write on four cores.
That fits 235,000 writes a second. It was not profiled on this machine, and neither was the generator ruled out. To go further, the evaluation of writes must leave the thread that applies them.

**The cost.** On four cores the generator is the limit, and it spreads for nothing. The leader's time for an operation fell from 2.7, 2.8, 2.8 µs to 1.9, 2.2, 1.9, but the rate fell too: from 296, 333, 333 thousand to 254, 269, 329.

## Tests

None was removed, renamed or loosened. The fake backend of `server/api` counts `submitted` and `executed` in commands, where it counted requests: the two were the same until now.
`TestTheNodesTotalHoldsWhateverAClientClaims` depends on that, and still demands exactly 400 reads.
`TestARefusedReadIsNotGivenAnothersValue` stopped overloading its fake node, which answers one request at a time. It now sends twenty times as many reads, and gets half as many answers.
