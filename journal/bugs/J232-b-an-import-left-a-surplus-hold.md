# J232-b. `import` exited with 0 beside a surplus key

**How it showed.** A key that Verdict alone had was not reported if it expired within 11 s.

**Who found it.** A model that reviewed the import.

**Cause.** It may be the copy of a key that has just expired in Redis.

**Fix.** The import waits until such keys have expired.

**Cost.** Up to 11 s.

**Tests.** TestAnImportThatSucceedsLeavesNoSurplusHold.
