# doors-4. `changes` and `user` hung under flock(1)

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** `flock users verdict user …` and `flock out verdict changes … >> out` never ended, and said nothing.

**Cause.** They waited without a bound for the lock that their own parent held.

**Fix.** Files take a record lock, which on a local Linux file system is independent of flock(1). Any wait ends with an error after 30 s.

**Cost.** A run that is paused for 30 s while it has the lock makes the others fail. A folder can take no record lock, so `certs` fails under flock(1) on its folder. The wait does not heed SIGTERM.

**Tests.** TestAScriptsOwnLockHangsNothing.
