# vault-2. `--verify` called a pruned base missing

**Found by** a model that [tested the archive](../232-testing-the-archive-and-the-import.md).

**How it showed.** In 2 of 60 runs beside an archiver that pruned. It would also last, if the archiver died between a base and its segments.

**Cause.** Nothing in the archive said which files may go.

**Fix.** Each segment has its time and `--keep`. If a file is missing, the check starts again from the first that pruning must have left. An old base that is lost within `--keep` is still named.

**Cost.** A few bytes a segment.

**Tests.** TestABaseThatIsBeingPrunedIsNotCalledMissing.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
