# F9. CI measured the two election timeouts on a machine that its host was not running

**How it showed.** At 443b938, `bench faults backlog --strict` failed in CI: a taken write needed 1,363 ms, where 400 are allowed. Half an hour earlier, nearly the same code had passed six runs of six, with 185 to 261 ms.

**Cause.** Probably the host. Nothing measured that during the failed run, but in the next three minutes it took more time from the virtual machine than the processes used. Run in turn then, 2cad112 missed in three runs of three (458 to 847 ms), and 443b938 in two of three (232 to 912 ms).
No code can keep a promise about time while it is not run.

**Fix.** The steps that measure time come last, and each first runs `.ci/await-quiet`. That syncs the disk, and waits until the host takes under 3% from a busy loop.
Forty minutes after the first of them began, they wait no longer, and run anyway.
No command, limit, load or seed has changed. Nothing is skipped, and nothing runs twice.

Afterwards, `e2e` took seven of the ten minutes that Go gives a package, on a busy host. So CI now gives a package 25. No test's own limit changed; no other model has checked this part.

**What is left.** A host that becomes busy during a step still fails it.

**Cost.** CI takes twelve seconds longer on a quiet machine, and up to 40 minutes on a busy host.

**Tests.** None of its own.

**Checked** by a model that did not write the change, by reading: every command still runs once with the same arguments, and can still fail CI. The start is kinder than before, since the disk is synced and the machine quiet.
