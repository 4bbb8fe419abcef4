# G29. The Go client's time to live wrapped round above 292 years

**How it showed.** After `SET k v EX 9999999999`, a common way to say "for ever", `GetV` and `verdict get --json` gave a negative time to live. `EX 18446744084` gave 10 s. And `Set` with the longest `Duration` was refused.

**Who found it.** A testing model, on real processes.

**Cause.** Two sums overflowed: milliseconds to a `Duration`, and the rounding up of a `Duration`.

**Fix.** A longer time is reported as the longest `Duration`. The rounding divides first.

**Cost.** None.

**Test.** TestTheLongestTimesToLiveDoNotWrapRound fails without the fix.

**Tested** by a model that did not write the fix: the first script now gives 292 years for each of its overlong times, `verdict get --json` does so for the last, and the write with the longest `Duration` commits.
