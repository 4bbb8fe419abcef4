# ops-3. With `--every` above five minutes, there was no second cut

**Found by** a model that tested the operator's tools.

**How it showed.** `--every 5m45s` gave one cut in 830 s, and full copies that no cut used. Those kept the alert on backups quiet.

**Cause.** Only the survey before a cut renewed a log's hold, which lasts five minutes. Every other pace was a fraction of `--every` too.

**Fix.** Surveys, reads and retries go by an interval of at most a second. `--every` says only when a survey also tries for a cut; one is also due as soon as a base is done. A base counts as a backup once a stored cut rests on it.

**Cost.** A long interval saves requests to the store, and no longer to the nodes.

**Tests.** TestALongIntervalGetsItsCuts, TestAnArchiveWithoutCutsSaysSo.

The options are in [450](../450-an-archive-that-says-when-it-fails.md).
