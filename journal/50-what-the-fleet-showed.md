# 50. What the fleet showed

The runs are in [`results/fleet.md`](../results/fleet.md). They found no wrong answer, and no bottleneck was removed.

## Packets, not operations

On one machine a connection carries hundreds of commands in a system call. With 30,000 connections at the target rate, each has
about 80 a second, so every command and every reply is a packet of its own. Here each packet also crosses a tunnel, on the same cores.

A leader of 4 cores with 37,500 operations a second in its group handled some 60,000 packets a second. Verdict took 0.7 cores, the tunnel's
two processes 1.05, and the kernel most of another 0.6. On 2 cores the same load left 0.3 idle, with as much stolen by the host, and p99 was 69 and 117 ms
against 56. We had expected the generator to cost 10 µs an operation; unbatched it costs 30, and its tunnels more than that again.

The hottest group shows it most clearly. Five machines of 8 cores, 405,000 operations a second offered:

| Connections to a replica | Done | Packets a second into the leader | Verdict on the leader | The tunnel's busier process |
|---|---|---|---|---|
| 96 | 289,970 | 62,000 | 1.6 cores | 0.89 |
| 24 | 407,209 | 33,000 | 1.25 cores | 0.64 |

Half of the cores were idle in both. In a profile of the first, the node's loop was busy 62% of the time. So one group can do
the work, and it is these tunnels that cannot bring it. That a real network would is argued, not measured.

The client picks a connection at random for each command. Filling one at a time would make the benchmark faster, but only by
no longer resembling 30,000 separate gateways, so it was not done.

## Open: overload is shared unfairly

When the hottest group fell behind, 24 equal generators did not suffer equally. Half got all their 16,900 operations a second, at a median
read of 80 to 200 ms; five got under 2,000, and timed out. In the skewed run some generators had no failure after 30 s, and one had 9,603.
That is what makes its p99 infinite, though the group did over nine tenths of its load.

We suspect the client's [window](06-overload.md). It narrows when *every* answer is late, but then stays narrow while the *mean* is late; and clients
that never narrowed keep the mean late. A slow follower would do the same, since spread reads share one window. This is not proved:

- A model with one slow follower did not reproduce it. The window reopened within about a second.
- Letting the window grow by a sixteenth after any timely answer got 247,548 done on the machines, against 289,970, one run each. It was not kept.

A model with several clients on one queue is the next thing to try.

## Open: smaller things

- Under overload, followers received up to 107 MB/s, against 51 to 54 when the same offered load was carried. Something seems to be sent twice.
- On 4 and 16 groups, single requests took about 520 or 1,020 ms with no fault. No timer of ours was found to explain that; TCP did time out and retransmit.
- After all five machines lost power, the last writes settled 3 to 5 s after the processes were started again. The time was not broken down.
- A client that can reach none of a group's live replicas waits, although any other node would have forwarded for it. That cost two generators 8 s.
- `verdict bench` refuses to start if it cannot reach one leader, although the client could go round it.

## What we got wrong

We set the clocks once and declared an error of 5 ms. They drifted apart by 50 parts in a million, and `verdict check` duly reported
positions out of order. Measure the clocks after a run as well as before, or keep them disciplined throughout.
