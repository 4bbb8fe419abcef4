# 155. Where the bars of overload stand now

The figures (`git show 85e34205:results/current/overload.txt`) are single runs on 32 cores, after [153](153-what-was-caught-goes-first.md) and [154](154-a-queue-not-a-credit.md). **No bar has had its ten runs.**

| | 4 clients | 200 clients |
|---|---|---|
| Surges of 384 B | Met at 10 C: the last verdict at 200 and 219 ms, and 95% of the caught commit. Before: 1,214 ms, and 19%. | Met at 10 C, in 244 ms. At 3 C both histories **failed `prompt`.** |
| Surges of 16 KiB | Met by an earlier stage, in 281 and 320 ms | **Missed** in two runs of three: 522 and 1,238 ms |
| 0.7 C | Nothing refused through a freeze or a cut, or a kill with slow syncs or zones. A plain kill had **104.** | **Missed:** 1,513 to 12,058 |

Backlogs of 100,000 took 390 and 420 ms, and of 4,000 large writes 383 and 402. So each **missed** in one run of two. The processors are the limit.

## What is left

- **With 200 clients, 0.7 C is near the limit.** Five nodes on four cores use all of them at any load, since their batches shrink, and the hottest gets only its fifth. Writes take 70 to 100 ms. Refusals began before the fault, and hardly any came in the second after it.
- **The failures of `prompt` at 3 C** were not read. One of three runs on two cores failed too, with writes that committed 509 ms after the election. At that load many clients refuse too little at a node to take the short span, and rounds averaged 115 and 154 ms.
  With a target of 50 ms for all senders, such a run had its last verdict at 238 ms, but 0.7 C had up to 165,000 refusals. That machine was noisier.
- **Large values depose healthy leaders.** Those runs had 24 to 50 elections, where at most 13 are needed. The 1,238 ms had the generator 549 ms behind, which it was only at the start of the surge.
- **In the first second of a surge,** writes that meet no election take up to 570 ms with small values, and 900 to 1,800 with large ones. On two cores the figure for small values had been 975, and became 507.
- **The closed loop of 200 clients** was 6% slower than before, and 10 to 24% with large values. That build was traced, gathered replies, and had a day of other changes. The cause was not found.

Two cases with large values must not run side by side. They share a disk, and both then missed by far. `compare/overload.sh` runs them alone.
