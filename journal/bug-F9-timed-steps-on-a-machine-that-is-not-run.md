# F9. CI measured the two election timeouts on a machine that its host was not running

**How it showed.** At 443b938, `bench faults backlog --strict` failed in CI: a taken write needed 1,363 ms, where 400 are allowed. Half an hour earlier, nearly the same code had passed six runs of six, with 185 to 261 ms.

**Cause.** The host was taking more time from the virtual machine than its processes used. Run in turn just then, 2cad112 missed in three runs of three (458 to 847 ms), and 443b938 in two of three (232 to 912 ms).
No code can keep a promise about time while it is not run.

**Fix.** The steps that measure time come last, and each first waits until the host takes under 3% (`.ci/await-quiet`). They wait for 40 minutes at most, in all, and then run anyway.
No command, limit, load or seed has changed. Nothing is skipped, and nothing runs twice.

**What is left.** A host that becomes busy during a step still fails it.

**Cost.** CI takes twelve seconds longer on a quiet machine, and up to 40 minutes on a busy host.

**Tests.** None of its own.
