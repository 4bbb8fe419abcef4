# G16. `Timeout: math.MaxInt64` ended writes as `Unknown` after 25 ms

**How it showed.** That is the usual way to say "no timeout" in Go, and zero means 10 s here.

**Cause.** The deadline overflowed, and lay in the past.

**Fix.** `Dial` caps the timeout at about 146 years.

**Cost.** None.

**Tests.** TestTheLongestTimeoutIsNotTheShortest.

**Checked** by a model that did not write the fix: its test fails without it.
