# tools-6. A voter with a failed disk counted as spare

**Expected to fail:** TestAVoterWhoseDiskIsDeadIsNotHealthyInAQuietGroup.

**Partly mended.** In that test, a voter whose disk has stored nothing for 10 s still counts, because its group is quiet.

**Found by** a model that tested the operator's tools.

**How it showed.** `verdict_group_spare_voters` stayed 1, so its alert could not fire. The next failure stopped the groups.

**Cause.** The metric had its own test of health, which did not ask whether a voter keeps up.

**Fix.** It shares `Report.Healthy` with `status`.

**Cost.** A voter counts until it lacks 256 entries, which in an idle group takes minutes. `VerdictDiskTrouble` fires sooner.

**Tests.** TestAVoterThatDoesNotKeepUpIsNotSpare.
