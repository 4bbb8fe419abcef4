# 136. The sale on fifteen machines

**The question.** Does the whole sale hold on separate machines: 2.4M operations a second, skewed, on 50M keys with TLS, past the retention, through a crash, a slow machine, a silent zone, a drain and a backup?
One machine of 32 cores cannot say. Five replicas of 20 GB do not fit in it, it has no links, and it cannot lose power. Fifteen servers of 8 cores are the least that give three zones and room to drain one.
A short run comes first, to size the stages and the generators, and to try the faults that the 320 will get.

**A second question, for five machines.** The median operation took 19 ms where the floor with the same bytes took 5.5. Which of the node's and the client's waits make up the rest?
And why does the return of two replicas stall their groups? Fifteen servers form three sets of five, so one set with a third of the load is the least that shows both. One machine shows neither: its packets cost a tenth as much.

**A third, for fifteen again, with 5M keys.** Have the changes to credit, suspicion and catching up ended the refusals in each fault? What does polling TLS gain?

## The machines

Virtual machines on shared hosts, whose links are tunnels that use the machines' own cores. A round trip took 2 ms, and a machine could send 300 to 450 MB a second.
A disk had 24 GB free, and a node may fill only a quarter of that. So with 50M keys the log was on the disk, with fsync, and **the snapshots were in memory**. The power cuts had both on one disk.

## The runs

Each offered 2.4M a second, with TLS. Times are in ms. No answer was wrong in any. [The reports](../results/machines) have the details.

| Run | Code | Keys; length | p50; p99 | Floor's p50; p99 | Refused | Verdicts over 400 ms | History |
|---|---|---|---|---|--:|--:|---|
| Trial | 64c2afef | 5M; 15 s | 24; 139 | 4.2; 18 | 35,670 | 992 | passed |
| First sale | 64c2afef | 50M; 480 s | 20; 66 | 4.9; 14 | 558,330 | 304 | passed |
| Leaders fail | 7c6a71d2 | 2M; 44 s | 19; 71 | 4.0; 164 | 1,419, and 20,558 of the pending holds | 0 | passed |
| Power cuts | 7c6a71d2 | 5M; 55 s | 19; 49 | 4.0; 21 | 377,282 | 250 | passed |
| All faults | 9a470023 | 5M; 135 s | 18; 166 | 5.5; 23 | 135,061, and 3,942 of the pending holds | 68,911 | passed |
| Second sale | 5ebff1a4 | 50M; 440 s | 29; never | not measured | 54,963,366 | 9,568,306 | **3 late verdicts** |
| Third sale | 741a11e4, before a rebase | 50M; 440 s | 24; never | 5.7; 129 | 53,815,958 | 168,300 | **5 late verdicts** |

Two further runs never began, because the build had failed. The floor's 164 came from two generators whose first probes took a second; the other six had 9 or 10.

- **First sale.** Nine refusals in ten came in the first 14 s, while hosts took half of a generator and of a leader: the client's credit collapsed though nodes were a third busy.
  The slowed node was handed six groups. In the silent zone, five groups waited for their timeouts. The crash hit a node that led nothing, so the plan now aims it at the hottest leader.
- **All faults.** Of the sale's own operations, only the silent zone still refused any. Its elections took 227 to 273 ms (see below). Later, one of three remaining replicas lost 40% of its time.
- **Second sale.** Four servers and up to three generators lost 35 to 80% of their time throughout, and those servers' links carried 73 to 96 MB a second. One generator had one worker, and fell 45 s behind.
  After the crash, the hottest group had one replica dead and one starved. Three sampled verdicts came 449 to 654 ms after its election, two of them to healthy generators. **That breaks the promise of two timeouts.**
  Our first report showed 22,175 violations, because one generator's history had not been copied. The report now refuses to judge such a history.
- **Third sale,** on the 15 servers of 45 that had lost least time just before. Their links still carried from 53 to 420 MB a second. At 79 s the hottest group's leader (420, and sending 212) lagged by 45 ms for a moment, and was deposed.
  Its successor's link carried 185. It sent 157 to 169 from then on, and about 130,000 operations a second were refused until the end, under that leader and two others with narrow links. Some clients lost nearly all of that group's requests, and others none.
  **Nothing moves a group whose leader's link is its limit:** that node looks healthy, and the refusals are made in the clients. That is not mended. The three late verdicts that the report shows followed that election, by 585 to 652 ms.
  The older code was not run on the hosts of the last two sales, so a regression is not ruled out.

## What was mended

**A leader flooded replicas that returned.** Of the power run's refusals, 350,000 came as the zone came *back*. A leader took a lagging voter to be needed if a follower that kept up was suspected at all, even only of slowness.
It then sent seconds of entries in the lane of the live ones. In both runs that stalled, a survivor was suspected; in one that did not, none was. Now only silence or a stuck lane counts.
On five machines with one starved on purpose, in turn, the slowest verdict at the return was 471, 622 and 273 ms before, and 121, 155 and 437 after. In that last run all 50 transfers came from followers, as they should, but a second survivor lost 60% of its time.

**A slow survivor hid a silent zone.** Fifteen nodes form three sets of five, so a node has four neighbours. Two silent ones and a slow one were "most", so it blamed itself and reported none. All 25 groups timed out, though each survivor had suspected by 76 ms. Now only silence explains silence. In the third sale the hottest group had its new leader 144 ms into that fault.

**TLS had none of the client's polling,** and wrote each record by itself. Gathering the records alone gained nothing that we could measure (p50 20 against 19, one run). With polling, on three sets of machines,
a generator used 0.56, 0.64 and 0.63 cores against 0.72, 0.78 and 0.80. The medians were 14, 15 and 19 ms against 16, 17 and 14.

**A backup ran at 30 MB a second,** where one machine does 120. Making the next piece ahead gained nothing alone (about 20 MB a second, with small groups). With one connection for a group's pieces it was about 38, on the bad hosts. With up to four chunks in a turn it was about 48, on other hosts. No backup ended within its sale: the last copied 48 of 64 groups in 418 s. Groups are still copied one after another.

## Where the median goes

Five machines, 800,000 a second, one run each, on noisy hosts. The floor's median was 5 to 7 ms.

| | p50 | A write at a healthy node | A node's round, weighted by time | A node's cores |
|---|--:|--:|--:|--:|
| As it was | 22 | 12 to 13 | | 1.5 |
| Reads batched for 1 ms, not 5 | 25 | 12 to 14 | 3.5 to 4.3 | 1.6 |
| …and another loop for 0.25 ms of work, not 2 | 25 | 9 | 0.5 to 0.9 | 2.2 |
| …or no lingering in the client | 20 | 9 to 12 | 2.5 to 3.9 | 1.4 |
| …both, and no pace | 18 | 7 to 12 | 0.5 to 1.1 | 2.4 |
| …and no TLS | 18 | 7 to 10 | 0.5 to 1.2 | 2.1 |

We had guessed at one large wait: BBR, the pace, or TLS. There is none. Each hop waits a few milliseconds, and shorter rounds send more packets, which these tunnels charge for. So we changed none of these settings.
