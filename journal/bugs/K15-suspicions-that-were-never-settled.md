# K15. Suspicions of wrong answers that were never settled

**Open, and no test shows it.** There is no known failure to expect.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** In overloads and pauses, by earlier builds ([journal 181](../181-a-third-check.md), [journal 200](../200-tests-on-real-nodes-under-load.md), [journal 203](../203-the-last-check.md), [journal 204](../204-the-final-figures.md)):

- Of 32 histories of surges, Porcupine left one undecided, and ten show no check after the one for late verdicts. None was kept.
- Two failures of TestChaos were never read.
- Once, 115 IDs got "another answer". That it was `unknown` is inferred.
- An empty page of the feed 1.6 s after a change, and an executed ID that was dated 126.5 s ahead, are explained only by inference.

Later, 69 committed holds were absent in a tester's run whose disk had filled. Its recorder did not yet keep a result of `OOM`, which would explain that.

**Cause.** Unknown. None of these is known to be a wrong answer, and none is ruled out.

**What would settle it.** Run those cases again, keep the records (`compare/overload.sh` with `--keep`), and judge each to its end. For the surges, [journal 209](../209-what-the-later-fixes-cost.md) has 36 histories of a later build, all decided and none with a wrong answer. TestChaos passed ten runs of ten on four cores. The other cases were not run again.
