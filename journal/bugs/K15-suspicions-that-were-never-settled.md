# K15. Suspicions of wrong answers that were never settled

**Found by** a model that listed the failures which the journal and the documents already showed: see [journal 181](../181-a-third-check.md), [journal 200](../200-tests-on-real-nodes-under-load.md), [journal 203](../203-the-last-check.md) and [journal 204](../204-the-final-figures.md).

The first records are gone. So each case was made again, on 2f2402b1 unless named, and judged to its end. **None lost a write or gave an untrue answer.**

| Suspicion | What was run | Result |
|---|---|---|
| Surges that were not judged in full | 36 histories of a40013ef ([journal 209](../209-what-the-later-fixes-cost.md)) | All decided, and none wrong. |
| Two unread failures of TestChaos | `verdict chaos` with that test's settings, 19 times on one core. Six runs shared it with three busy loops, and six lost it for up to 700 ms at a time. | All passed. **Not reproduced,** so those failures stay unexplained. |
| 115 IDs got "another answer" | A node of a bare majority was frozen for 1.2 s during `writers.check`, in four clusters. | Reproduced. All 15,684 other answers were `unknown cut-off`. Afterwards every ID got its first answer again. |
| An empty page of the feed, long after a change | 16 runs of the audit. A page with only a pool's changes was recorded as empty, as it then was, but labelled. | Reproduced. Only a labelled page raised the alarm, and none of the 68,340 that were really empty. |
| An executed ID was dated 126.5 s ahead | Three nodes of five were frozen for 90 s, under the audit's load. | Reproduced. Five IDs that were 66 to 122 s ahead were executed. Each was valid at least 19 s before the nodes woke. [The judge was unsound](F27-the-audits-window-of-ids-was-unsound.md). |
| 69 committed holds were absent after a disk had filled | Five nodes' volume was full for 6 s under holds. All were then killed, and every seat was read. Twice, and twice on d0d74786. | Reproduced. All 65,713 absent holds had the result `OOM`, which that recorder had dropped. All 73,487 with `OK` were there. |

**What else those runs showed.** The audit ran two clusters at once on two cores, partly beside a compiler, and had many [late verdicts](K32-late-verdicts-on-shared-cores.md).
Eight answers were `unknown` without a cut. The three that were read came from the proxy at its timeout ([K38](K38-the-proxy-said-unknown-without-a-cut.md)).
`proxy-refusal` objected to six refusals outside any planned fault. None of those writes took effect, and the five that were read had waited for longer than their lease.
