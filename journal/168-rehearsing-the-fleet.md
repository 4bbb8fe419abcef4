# 168. Rehearsing the fleet

**The question.** The plan `fleet` is to run once, on 320 servers, and has run only on 20 local processes. Does its hottest group, 406,000 operations a second on five machines of its own, hold over real links
with its share of 30,000 connections: 512 at its leader, or 96 at each replica if reads are spread? Do its three kinds of fault strike, and how many cores do cold servers and generators need?
One machine cannot say: its packets cost a tenth as much, and it has no links. Forty servers with eight groups are the least on which eight leaders can fail, and on which nodes use hubs.

**A second question, for twenty servers and four groups.** Past the retention, the hottest group holds 20 million outcomes. Do its snapshots stall it, and do its restarts and its move still fit the plan's times over these links?

**A third, for the same twenty.** Does a failover refuse less once followers keep their reads from the leader? Does a client that spreads reads by itself hold the hottest group?
And with 320 processes on those machines, what does a generator cost, and how long do founding and 64 moves take? Three local cores cannot run so many.

**A fourth, for twenty servers and 48 generators.** The last rehearsal had twice the median of the one before. Was that the hosts or the code? And does less room for a backlog keep its verdicts in time?

[The table below](#every-run) has every run.

## What the plan needed

- **Reads must be spread.** With 512 connections at each leader, 13% were refused with no fault, and 12% after the client had learnt to spread by itself. With `SpreadReads` and 96 connections a server, 30 operations in 9 million were.
  The plan now sets it, as the earlier run on 320 machines did. That changes its workload, and the default client's failure stands as a miss.
- **Two cores carry a cold group,** but a write stayed 13 to 20 ms there, and 9 to 13 on three. A generator keeps 2.5 cores busy for 50,000 operations a second, with 20 nodes or 320.
- **Times.** Stocking took 9 s, and founding 320 processes 3 s. Moves took 18 s past the retention, and 23 s for 64 small groups. The plan is now 95 s shorter; its faults still come after the retention, counting the warm-up.
- **One dead or late machine made a run void.** The floor, the founding and the generators each waited for every server. A victim read the clock only a second before its fault. A generator that was killed in its audit lost its history.
  One that stocked late still had writes open as the others began, which showed as 20 wrong answers in a local run whose history passed. All of these are mended.

## Followers sent their reads to a slow leader

A leader that lost half its time sent up to 45 MB a second instead of 16, and 83,639 operations were refused. Each follower took its late reads for its own replica's fault, and sent them to the leader for a second.
After an election it also sent its backlog there, until the first heartbeat. Now it keeps reads that await the leader's confirmation.
In turn, twice, followers turned to the leader 16 and 17 times before, and never after. The most that a server sent in a second fell from 231 and 239 MB to 84 and 104.
We gave those machines back before seeing that the generators' records had not been copied, so those seven runs have no latencies, and their histories were not checked.

## The pending holds

They are refused in two places. The client refuses what will not fit before its verdict is due. And the new leader has earned no credit as a follower, so it sheds all beyond about 4,000 holds, which are sent again until that time has come.
We gave the leader more room, in units of `flow.Trust`. Each figure is of six kills with 21,120 holds from 48 generators.

| More room | Hosts | Holds that committed | The sale's refusals in a kill | Sampled verdicts later than two timeouts |
|---|---|---|---|--:|
| None | A | 9,139 to 16,270 | 4 to 605 | 0 |
| 28, always; the client also takes more on trust | A | 20,522 to 21,120 | 0, but once 43,713 | 0 |
| 28, for two timeouts after an election, unless requests queue | B, whose links carried half as much | 9,435 to 21,120 | 11,328 to 465,682 | **12,341** |
| None | C | 8,174 to 21,120 | 0 to 61,628 | 0 |
| 10, likewise | C | 14,058 to 17,214 | 0 to 148 | 0 |

**We kept none of it** (the code is at d4bd7626). A node does not know what its link will carry as a leader. What it takes it cannot refuse, and on B that took up to 490 ms after its first commit. A true `not-applied` in time keeps the promise, and a late commit does not.
No build without the room ran on B, so some of those late verdicts may come without it. Ten is better than none on C, but was not tried on narrow links.

The bar of 200 ms stays missed. The election takes 70 to 100 ms, and the first commits come about 100 to 200 ms later. We take it that the sale's own backlog fills the new leader's link; we did not measure that time's parts.

The doubled median on B was the hosts: on C, in turn three times, 12acad6f had 17 to 22 ms for writes, and ebf60bd6 19 to 20.

## Tests

`TestWhereAFollowerSendsReadsThatAreLate` has two more stories. `TestAcceptanceRunsAPlanAndJudgesItsRecords` shares its set-up with a new test, and has one more assertion. None was loosened.

## Every run

The plan `fleet`, scaled down: a replica on each server of 2 to 8 cores, TLS, and a hottest group of about 400,000 operations a second. Reads were spread, with 96 connections a server, unless stated.
Each rehearsal had other hosts. Times are in ms, for writes and then reads. About 21,100 holds were pending in each kill.

| Rehearsal | Code | Servers; runs | p99 with no fault | Refused | Holds that committed | Late verdicts in the history |
|---|---|---|---|--:|--:|--:|
| [1](../results/machines/rehearsal-1.txt) | 409926a2, reads at the leaders | 40; 12 s | never | 13% | | 0 |
| | 409926a2 | 40; 58 s | 66/99 | 95,283 | 9,509; 20,944 | 0 |
| [2](../results/machines/rehearsal-2.txt) | ab7c9f21 | 20; 410 s | 58/73 | 83,884 | 20,381; 21,132 | 0 |
| 3 | About 66c09549 | 20; seven runs | The generators' records were lost. | | | |
| [4](../results/machines/rehearsal-4.txt) | About 12acad6f | 20; 2 of 31 s | 42/56; 47/66 | 479; 682 | 9,139 to 16,270 | 0 |
| | …with much room for a backlog | 20; 2 of 31 s | 39/54; 39/57 | 43,713; 0 | 20,522 to 21,120 | 0 |
| [5](../results/machines/rehearsal-5.txt) | 703d6f87, with that room | 20; 31 and 46 s | 144/161; 118/147 | 255,909; 961,099 | 9,435 to 21,120 | **1; 12,340** |
| | …and reads at the leaders | 20; 12 s | never | 12% | | 0 |
| [6](../results/machines/rehearsal-6.txt) | 12acad6f | 20; 3 of 18 s | 62/80; 34/43; 30/51 | 7,668; 276; 623 | 10,005 to 18,932 | 0 |
| | **ebf60bd6** | 20; 3 of 18 s | 37/84; 38/50; 38/48 | 62,002; 0; 2,250 | 8,174 to 21,120 | 0 |
| | …with a little room | 20; 3 of 18 s | 35/55; 81/84; 40/49 | 212; 148; 0 | 14,058 to 17,214 | 0 |

- **Pending holds** that did not commit were told `not-applied`. A new leader takes only so many at once, and the client sends none whose verdict would be late. More room broke the promise of two timeouts on narrow links, and was not kept.
- **Without `SpreadReads`** the hottest group's leader cannot keep up with the packets of about 500 connections on these machines.
- No attached reader saw a stale value, and every change of members had its verdict. The floors of rehearsals 4 to 6 mean nothing: they had no time, or 48 generators' probes overloaded 20 servers.
