# M91. Moved nodes met slowly if most of `--join` was old, and a recovery meanwhile lost writes

**How it showed.** Found by a testing model, on real processes, while trying to break the fix of [M77](M77-moved-nodes-never-met.md). All nodes started at new addresses, and `--join` kept the old ones beside one present one.
They took up to 15 s to meet, or 30 s with 20 nodes. `recover --accept-data-loss`, begun at once, freed sold seats 3 times of 8 with 10 nodes, and 2 of 2 with 20.

**Cause.** A node asked one random address of `--join` in a round, and a recovery waits only some 3 s for a sign of the others.

**Fix.** The testing model's, with a bound. In each round a node asks every address of `--join`, or 64 at random if there are more. It calls each address that it finds once, and makes no second call to one that has not answered.

**Cost.** In a round, up to 64 small calls, and one call for news to each address that answers or is found. There were at most 18 in all. They come only from a node whose move is not listed and which has a silent neighbour.
Rounds slow down to one in 1.5 s, or 7.5 s with a thousand nodes. The load was not measured in a large cluster with a long `--join`.

**What is left.** With more than 64 addresses in `--join`, nearly all of them old, the nodes still meet by chance. That is part of [M80](M80-a-recovery-at-a-node-that-is-cut-off.md).

**Tests.** TestNodesThatHaveMovedMeetSoonThoughMostOfJoinIsOld, the testing model's with 60 old addresses, fails without the fix. No test holds the bound.
The first case was run again twice with 10 nodes, which were ready within 1 s, and once with 20, which took 6.7 s and refused the recovery meanwhile. Nothing was lost.
The testing model's unbounded form lost nothing in 7 runs, one of them with TLS.

**Tested** by a model that did not write the fix: on 4 to 20 real processes, 62 recoveries that were begun at once lost nothing. They include the first case, once with TLS, up to 62 old addresses, old addresses that are silent and do not refuse, and a present one whose node starts last. In five such runs the code before the fix lost seats each time.
With silent old addresses, on a busy machine, the nodes took up to 20 s to be ready. Sixty nodes with every present address in `--join` were ready in 5 and 7 s, against 12 and 6 s before. More than 64 addresses were not run.
