# tools-6. A voter with a failed disk counted as spare

**Found by** a model that tested the operator's tools.

**How it showed.** `verdict_group_spare_voters` stayed 1, so its alert could not fire. The next failure stopped the groups.

**Cause.** The metric had its own test of health, which did not ask whether a voter keeps up.

**Fix.** It shares `Report.Healthy` with `status`.

That was not enough. A voter counted until it lacked 256 entries, which in a quiet group takes minutes, also for `status` and `can-stop`. Now it no longer counts once it has lacked entries, and stored none, for ten election timeouts.

**Tests.** TestAVoterThatDoesNotKeepUpIsNotSpare, TestAVoterWhoseDiskIsDeadIsNotHealthyInAQuietGroup.
