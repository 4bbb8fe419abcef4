# 417. The last runs on machines

Each question was written here before its run. The build is 94e487b8, and [the reports](../results/machines/last.txt) come from `verdict accept`. No answer was wrong. The clusters cost 135 core-hours.

## Does the fleet's hottest group hold?

One group on five servers got 406,000 operations a second, and its leader was killed twice with 21,103 holds pending. Each setting ran once, with and without [the rule for a full link](396-a-full-link.md), which might have taken lost packets for one.

| | 94 clients that spread their reads | …without the rule | 470 clients at their defaults | …without the rule |
|---|---|---|---|---|
| Refused | 0 | 0 | 0 | 120,236 |
| The last pending hold, ms | 856; 388 | 398; 407 | 783; 1,254 | 1,031; 1,588 |
| Recorded verdicts later than two timeouts | 0 | 0 | 0 | 3 |

All holds committed. **The default client now carries this group,** where an earlier build refused 12% with no fault. The rule shows no harm that four kills could tell from chance.
**The bar of 200 ms is missed in every kill.** The new leader still sheds a part of the backlog, and 13 to 57% of the holds were refused twice by a node before they committed.

## Where the time goes in the whole sale

The plan `sale` ran as in [355](355-where-the-time-goes.md): 470 clients, 15 servers, 50 million keys, 440 s. The limits are counted as there.

| | The limit | 1752b395 | Now, on better hosts |
|---|---|---|---|
| Served of the 2.4 million a second | 4.8: the busiest server sent 164 MB a second, and the median link carries 326 | 2.35 | 2.38 |
| Refused | none | 2.1% | **0.84%**, in 67 of the seconds |
| The typical request, ms | 5.8: a bare probe through a majority | 50 | 42 |
| The slowest 1%, ms | the probes' own: 22 | refused | 2,753; 110 for writes in the median second without refusals |
| Inside a node: a write; a read; a sync, mean ms | | 87; 40; 1.5 | 42; 24; 0.9 |
| Stocking: half; 90%; all generators, s | 21 | 64.5; 65.2; 65.3 | 51.1; 51.3; 51.5 |
| Draining and reading back | 7 | 13.0; 13.7; 14.7 | 12.7; 13.1; 14.5 |
| The median server's 8 cores: the node; sending; withheld; idle | | 2.3; 1.3; 0.8; 3.3 | 2.2; 1.3; 0.6; 3.6 |
| …its disk is busy | | 21% | 20% |

The machines still mostly wait, for the gaps between packets that spare their tunnels. The typical request is at seven times its limit, and the rate at half of it.

**Why the last were last.** The refusals came in eight spells. One began with the crash, and one 13 s later. Two began as the slow machine and the silent zone came back.
In the other four, some server was losing 45 to 76% of its time to its host. But such starving is no full explanation: the worst server lost as much, 57% at the median, in the seconds with no refusal.

The archive's base took 217 s beside the stocking, so its first cut came 13 s into the sale. From then on the last cut was 1.3 s old at the median, 1.6 at the 90th percentile, and 6.2 at worst.

## What are the packets of an overload?

In a spell, one server's packets rose from 20,000 a second to as many as 79,000. Journals 355 and 357 guessed at resends and questions.
Five servers with 22 groups got a million operations a second from 470 clients, and two of the five were silent for 5 s. A temporary patch counted each client's packets and routes, and switched between rules.

**That guess was wrong in the main.** Questions, searches and pings together were about 20,000 a second at most, and packets that skipped the gap at most 10,000. The rest were ordinary packets, up to 156,000 a second for the five in place of 45,000.
They rise when clients use several nodes at once. Resends are one way to that. A larger one was new: a node is no home for 2 s after any suspicion, so when all have been suspected, *all 470 clients give up their homes together*.

| Rule | Thousands refused, and what the worst surviving server lost to its host during the silence |
|---|---|
| As it is | 2,814 at 59%; 3,039 at 46%; 0 at 31%; 0.01 at 29%; 0.03 at 27%; **1,602 at 12%** |
| Resends go home | 1,931 at 53% |
| Searches wait for the gap | 1,197 at 38% |
| No packet skips the gap for being alone | 5,071 at 75%; 2,464 at 50%; 0.03 at 19% |
| Those three together | 2.7 at 19% |
| A backlog does not end the use of homes | 2,536 at 33%; 0.002 at 21% |
| …and no packet skips the gap | 0.07 at 23%; 14 at 22% |
| A node that has just recovered is the last choice, but still a home | 3,353 at 52%; 3,226 at 42%; 4.7 at 13% |
| …is a home like any other | 2,569 at 62%; 3,472 at 50%; 2.8 at 19% |

**The hosts decide, and no rule was kept.** All 11 runs in which a survivor lost a third of its time refused over a million. Ten of the other 11 refused at most 14,000. With three of five nodes left, each commit needs all three, so the weakest sets the pace.

The first trial of "no packet skips the gap" refused 26 where the three runs before had refused millions, and I nearly took that for the answer. It had only had good hosts.
The one bad run on good hosts had lost its homes, so the last two rules may yet be worth something. They did keep the homes, but three runs each could not show a gain, and each still had a spell of over 70,000 packets a second at one server.

## The 320 servers were not run

They were to run only if the runs above passed, or missed solely for a cause that was measured in the hosts. Most refusals have such a cause. But one bad run had none, and the hottest group misses the 200 ms with healthy hosts too.
So this build is known to miss the fleet's bars. The only run on 320 stays that of fd60c843. We expect far fewer refusals than its 5.5%, since its hottest group now has none, but that is not measured.
