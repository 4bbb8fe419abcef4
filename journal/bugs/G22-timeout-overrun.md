# G22. A short `Timeout` was overrun under a long election timeout

**How it showed.** With an election timeout of 10 s, a request with a `Timeout` of 50 ms had not ended when that was up.

**Cause.** Deadlines were looked at every eighth of an election timeout.

**Fix.** The next tick is also due at the earliest deadline.

**Cost.** More ticks while requests time out, at most one every 2 ms. Not measured.

**Tests.** TestAShortTimeoutIsKeptUnderALongElectionTimeout.

**Checked** by a model that did not write the fix: its test fails without it.
