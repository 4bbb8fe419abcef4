# M15. `local` never started again after Ctrl-C in its first start

**How it showed.** `verdict local` was interrupted while `init` ran. Every later start said that n1 already belongs to a cluster.

**Cause.** `layout.json` was written only after `init`. Without it, the next start took the folder for new.

**Fix.** The layout is written before `init`, marked as `founding`. A start that finds the mark uses the same ports and runs `init` again, which finishes the founding or says that it was finished.
Too many groups or replicas are refused before that, so that the layout never keeps a shape that cannot be founded.

**Cost.** One more field in `layout.json`, only while founding.

**Tests.** TestLocalStartsAgainAfterItsFirstStartWasInterrupted. Its case "after init" fails without the fix.

**Checked** by a model that did not write the fix: the test fails with the fix taken out. `verdict local` was interrupted at eleven moments of its first start, seven of them during the founding, and started again each time.
