# N13. Writes are silent behind a stuck lane that their node cannot go round

**Mended.** On Linux a write gets through any path that passes packets of 1,100 bytes. On other paths it is cancelled: see the end.

**How it showed.** A path drops large packets and passes small ones. A large write, and the writes behind it, got no answer for as long as that lasted, in two cases. No answer was wrong.

- Every way from the origin to the leader has such a link, as when the fault is at the origin's own interface.
- The origin shares no group with the leader.

**Who found it.** The author of [N11](N11-writes-silent-behind-a-stuck-lane.md)'s fix, in the simulator.

**Cause.** Each fresh connection stuck at its first large packet. Probes are small, so the origin does not count as cut off. And a node watches only the lanes to its neighbours.

**Fix.** The write is got through, so nobody need say `unknown`.

- When a link replaces a silent connection whose bytes were not acknowledged, all lanes to that peer change to packets of at most 1,000 bytes of data.
  They change back once a call of 10 KiB has got through. That is tried within 200 ms, and then every 5 s, with a warning in the log.
- A handshake always goes in such packets. With TLS, no connection could be dialled on such a path.
- A lane that is idle, and still has bytes waiting for which the peer has room, expects a beat. The beat for an earlier frame used to satisfy it, and then nothing made it dial again for 30 s.

The packets are ended with `MSG_EOR`. A smaller `TCP_MAXSEG` cannot be undone on an open connection, and `tcp_mtu_probing` is a setting of the whole machine.

**Cost.** The first large write on such a path waits for about a second. Small packets take a system call for each 1,000 bytes; that speed was not measured.
They are also used for a moment after an ordinary partition, which costs one more call for each peer. A call with an empty verb is new, and a peer that does not know it answers with an error. No format changed.

**Test.** TestFramesCrossAPathThatDropsLargePackets has the kernel drop the packets, with and without TLS. It fails without any one of the three parts.
The third at first left out the peer's room, and TestLargestFrame then lost its frame to a slow reader. TestAPeerThatIsSlowToReadOneLargeFrameIsNotSilent holds that.

On real processes without TLS, each node that did not lead a group of three among four lost its packets of over 1,400 bytes. Writes of 2 and of 500 kB there had no answer in 5 s.
Now the first commits within 1.5 s, and the next in about 40 ms or less. With 5% or 20% loss on all links, with narrow links and with all nodes paused, this fix alone made no clear difference in writes or elections.
One of nine runs on overloaded shared links had a write of 17 s, against at most 7.3 s without it; [N20](N20-routes-flapped.md)'s fix was in neither build.
With 27% loss hardly anything is served, and nodes say `unknown`: 11 times a run before, and 17 with this fix and those of N16, N20 and N21, in 16 runs each. With 20% loss, one to two writes got `unknown` in 2 of 17 runs with this fix, and in none of 8 without. Neither was explained.
With all four fixes, two runs of 136 mixed faults, 55 of them links that drop large packets, broke no check of the record of 740,000 operations. Nor did 1,000 fresh seeds of the simulator.

**What is left.** A lane still sticks if the path drops even those packets, if a proxy on it joins them, or if the sender does not run Linux. Calls between nodes, as for `verdict status`, still use large packets.
The simulator's fault is of that kind, so TestAWriteIsAnsweredThoughEveryLaneFromItsNodeIsStuck and TestAWriteGoesRoundAStuckLaneFromANodeThatIsNoNeighbour are unchanged, and still expected to fail.
Saying `unknown` there was not tried. A lane also stands still when its receiver is too busy to read, and `unknown` from a node that is connected would break a firmer promise.

**What to do.** Ask another node under the same ID, and mend the path's MTU.

**Tested** by a model that did not write the fix: on real processes with TLS, the first case's writes committed within 1.4 s, and had no answer in 5 s without the fix.
Two runs of 190 mixed faults, one with TLS, in which 96 faults dropped packets of over 1,280 or 1,400 bytes, broke no check of the record of 530,000 operations.
A flood of 200 kB writes, a pause, a lack of CPU and 20% loss left no lane in small packets, with or without TLS. After a cut they carried 2% of one second's bytes.
While they were needed, that flood ran at 20 to 45 MB/s on loopback, against 170 to 270 before the fault.
With 20%, 22% and 25% loss on all links, in 24, 20 and 36 runs of each build side by side, 0, 36 and 292 writes got `unknown` with all four fixes, and 0, 30 and 276 at 9c0f860. So it is not clearly more often.
With only this fix taken out, 16 and 307 did at 22% and 25%. At 25% loss the fix seems to cost writes: 106 a run, against 130 without it and 118 at 9c0f860.
On overloaded shared links the slowest write of 16 runs took 8.5 s, against 12.7 s at 9c0f860. With far more load, every build had writes that waited for the whole 20 s. Long round trips were not tried.

**The later fix, for what was left.** A cancellation is 40 bytes, so it fits in the control lane, and the log then has a true verdict (`origin/stuck.go`).
The origin does that once it has reached the leader for 16 election timeouts, at least 3 s, and four copies of its forwards have left without a receipt or an answer. The search for a relay may take 15.
It needs no view of the lane, so it serves a node that is no neighbour. If the leader has the write after all, that comes first in the log, and commits.

| Option | Verdict |
|---|---|
| Put the cancellation in the write's place in its forward, and use its answer | Argued, and wrong. A cancellation matches any command under its ID, so a write that should get `IDREUSED` would get another's `committed`. |
| Cancel as soon as the health monitor finds the lane stuck | Argued. That is after 300 ms, when small packets or a relay would still commit the write, and only for neighbours. |
| **Cancel in a stream of its own, and ask about the write, both in the control lane** | Built. The question carries the write's hash. |

It deals with eight writes a tick in each group, so that the control lane's packets stay small: 400 a second. Reads on such a path are refused, as before.
A transaction that has committed elsewhere gets its outcome, and still cannot fetch a large reply. This was run in the simulator only.
Both marked tests now pass, on three timings where they had one. TestEveryKindOfRequestBehindAStuckLaneGetsItsTrueAnswer is new.
