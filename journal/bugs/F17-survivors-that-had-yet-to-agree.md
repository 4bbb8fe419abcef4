# F17. Tests of recoveries planned before their survivors had caught up

**How it showed.** TestNoOldGroupElectsWhileTheSourceOfAFailedRecoveryIsSilent failed in 1 run of 120 on busy cores: its replica had gone beyond the plan's index.

**Who found it.** A testing model who ran the new tests many times.

**Cause.** The setup `survivors`, which 18 tests use, returned while one node could still learn of a commit from the other. The node was right to refuse the plan.

**Fix.** The setup waits for that, for 5 s at most. The applied index then moved afterwards in none of 1,800 runs, against 8 of 990. The fix is the finder's.

**Checked** by a model that did not write the change, by reading: it only adds that wait, and no test's checks have changed.
