# 50. What the fleet showed

The runs are in `results/fleet.md` at 69a0d942. They found no wrong answer. Nearly everything else that they found concerns
the hottest group, which takes 405,000 operations a second. Four limits on it were found.

## First, packets

On one machine a connection carries hundreds of commands in a system call. With 30,000 connections, most commands and replies are a
packet each, and here each packet also crosses a tunnel, on the same cores. With 96 connections a replica the hottest group did 289,970 operations
a second, at 62,000 packets a second into its leader; with 24 it did them all, at 33,000. Half of the cores were idle in both.

Filling one connection at a time would have made the benchmark faster, but only by no longer resembling separate gateways. Instead a busy connection's
writer now lingers for a share of the time that replies take (`client/pace.go`).

## Then, bytes

That brought the leader down to 22,000 packets, and the group did *less*: 239,432. At only 160,000 a second the leader sent 156 MB/s, where about
73 were needed, and followers received up to 80 instead of 15.

We first blamed Raft for repeating entries. It was reads. A follower whose replica was 50 ms late sent its reads to the leader for a second, and sent each
batch again every 100 ms. Every copy was answered, on the link that the entries needed, so the replica was still late when the second was over.

| Change | Done | Read p99 | The leader sends |
|---|---|---|---|
| None | 239,432 | never | 188 MB/s |
| A crowd of reads waits for a replica that is behind but moving, and is seldom sent again | 405,074 | 684 ms | 189 MB/s |
| And spread reads spare a leader that has three followers | 405,215 | 32 ms | 153 MB/s |

One run of 10 s each; later runs with both changes had 137 to 840 ms, so the last row was also lucky. The price of the first change is that
1,024 reads or more, at a follower that is far behind, are refused rather than forwarded. The price of the second is one reader in five.

## A slow gateway starves its hottest groups

On 320 machines 2.3% of the operations timed out. The servers do not seem to be the limit: 55 generators got all their answers from the same groups,
and the hottest leader sent 131 MB/s, where it had carried 153 alone. The 41 others were the slower machines. Their hosts stole a median
of 0.35 cores against 0.21, and they retransmitted three times as often. Their writes to 61 groups all committed, while those to the hottest three
waited 10 s and were then `not-applied`.

That looks like the client's [window](06-overload.md). It narrows when most answers take over 67 ms, to what can be answered in that time and 16 more.
If the delay is the gateway's own, narrowing does not shorten it, and only a group that needs far more than 16 in flight suffers.
At first we could not show it. One generator against five idle servers did not reproduce it:

| The generator | Write median, p99 | Timed out |
|---|---|---|
| 4 cores | 8, 15 ms | none |
| 2 cores | 22, 52 ms | none |
| 1 core | 11 s, never | none, but it could send only three quarters, in all groups alike |
| 4 cores, and about 100 ms added to its link | 108, 116 ms | none |

The last had its delay from the start, so the client took it for distance. In a model, a delay that begins *after* the client has connected does
starve it, and [patient callers now get a longer target](06-overload.md).

What reproduced it on real machines was a generator that shared its two cores with five to seven busy loops, beside a group that others kept busy. The old client
then got as little as 41% of its load through, and the new one 80% at worst (figures (`results/fleet.md` at 69a0d942)). That shows the mechanism.
It does not show that nothing else went wrong on 320 machines, which we could not afford to run again.

## Clocks

The first time we set the clocks once and declared an error of 5 ms. They drifted apart by 50 parts in a million, and `verdict check` duly reported
positions out of order. A time daemon would have kept them together, but left the error a claim (argued). So each recorder now reads a common clock, and `check`
works out the error. A reading bounds the offset on both sides, whatever the two ways took, and the bounds widen by 200 parts in a million from there.
That left 0.7 to 1.3 ms on 25 machines and 3.8 ms on the busiest of 96 generators. `--clock-error` is gone.

## The two timeouts

The promise is about proposals that a node of the majority holds. The Go client writes to the leader, which is the node that fails, so a history
of `bench` has almost none. Hence the extra holds through followers, and `prompt_library`, which asks the same of the client. That is more than is
promised, and it is the only check that any history failed for a reason within Verdict.

## Open: smaller things

- During the moves, some cold groups on 2 cores held several elections within a second or two. Why is not known; [slow disks](28-when-every-disk-is-slow.md) would have done that.
- Reads of the hottest group stall for about 200 ms every few seconds. That is TCP's least timeout here, but it was not shown to be the cause.
- On 4 and 16 groups, single requests took about 520 or 1,020 ms with no fault.
- After all five machines lost power, the last writes settled 3 to 5 s after the processes were started again. The time was not broken down.

## What we got wrong

We sized the generators by one machine on a quiet host, where 25,000 operations a second took 1.7 of its 3 cores. And we went straight to the full rate,
without a short ramp on the whole fleet, which would have shown the timeouts while there was still time to choose another.
