# 176. What groups without a leader send

**The problem.** Six of [the audit's](147-the-audit-of-the-new-features.md) plans had late verdicts that nobody had traced. `sleepers` and `moves` were late again at the first try, with two plans on four cores.
A build that logged each message, and each node's processor time, showed why.

## What the traces showed

- **A cut leaves a backlog of stale messages.** Each of 257 groups sent its standing to four nodes at each tick, and up to ten probes in a round. For a peer that was cut off, those gathered in the socket.
  After the heal one node took in 54,000 of them in 100 ms, and was 0.7 s behind. Votes and acknowledgements waited behind that.
- **In a cold start, probes and their answers were over half of all messages,** though the standings said the same. A hop took 10 to 50 ms.
- **A cold election gave up too soon.** Vote and recount had 100 ms together. One candidate began a new term with one reaffirmation still on its way. Each failure doubles the wait.
- **A slow node was sought through relays,** which trebled the probes just when nodes were short of time.
- **The log dropped most `elected leader` lines** after a node's first 256. The judge counts from those lines, so in `sleepers` it missed most elections of the last fault. They now have 32 times the allowance.

## The changes

| Commit | Rule |
|---|---|
| 67ced10f | A silent neighbour gets one in five standings and probes. An origin whose own replica is electing sends no probes. A recount gives its election the time anew. |
| 3650746c | A silent neighbour gets no probes, and one that answers pings none through a relay. A long election repeats an unchanged standing at every fourth tick, to all. That replaces the first rule above. |

`sleepers` on four cores, with the late verdicts and the slowest of each run. The first two rows ran in turn with seeds 1 to 3, beside `moves` and `replicas`.
The others ran as two copies at once, so that both heal together and a node has 0.4 of a core; the third and fourth in turn.

| | Late | Slowest, ms |
|---|---|---|
| 69a0d942 | 9, 11, 51 | 920, 736, 1,157 |
| 67ced10f | 0, 0, **68** | 297, 240, **904** |
| 67ced10f, two copies | 0, 0, 2, 4 | 83, 245, 437, 458 |
| And standings at every fourth tick | 0, 3, 11, 3 | 140, 589, 577, 511 |
| And both rules on probes | **2**, 0, 0, 0, 0, 0 | **401**, 175, 336, 392, 300, 209 |

The three rules of 67ced10f were not measured apart. **Wrong guess: that standings were the rest of the trouble.** Sending fewer took a waiting node from about 30% of a core to 22%, and made no verdict sooner. Probes were 70% of what was left.
The profile is flat, so nothing but fewer messages would help.

Fewer standings also uncovered two older faults, through a story that then failed. A voter that had refused a candidate ran at once, and deposed it. And after a cut all voters stopped standing aside together, each found itself the best, and four ran.
Both now wait to hear the others. Likewise, an origin now hears at once that its replica has found a majority, where a probe used to tell it. No existing test changed. The new stories are in `quiet_election_test.go`.

## The other plans

| Plan | Finding |
|---|---|
| `moves` | A second election after its power cut, as above. It was late in one of five runs before the changes, so runs cannot show a gain. |
| `replicas`, `overload` | Not late again, in four runs of the first before the changes and one of the second in between. **Not traced.** `replicas` has the same power cut as `moves`. |
| `upgrade` | By itself it keeps 3.5 of four cores busy, and its slowest verdict took 58 ms. Beside another plan it took 428 and 575 ms, mostly after a graceful stop: some handovers to a starved node failed, and pipelines waited for those groups. **Not mended.** |
| `surge-two-cores` | 39,272 late, up to 1.1 s, all in the Go client. In each, the clients' own process stood still for all but under 400 ms of the wait. Its two cores are offered over two million calls a second, and a profile has them starting calls and taking replies. Its collections then last 250 to 500 ms. **Not mended:** it is [P1](bugs/P1-late-verdicts-in-a-surge.md). |

**What is left.** After such a cut the node with the newest logs wins most groups. If it is starved, that work makes it silent for 100 to 300 ms, and it is replaced.

## The audit again

`audit/short.sh` ran once at db90a976, with 7ce2934a and the seed that had been late. Of 3,216,641 calls in 22 plans none was wrong, and only `surge-two-cores` was late: 22,261 verdicts, up to 757 ms.
The slowest took 124 ms in `sleepers`, 76 in `upgrade`, 295 in `moves`, 89 in `replicas` and 326 in `overload`. That tree has other changes too, and the author of these fixes ran it.
