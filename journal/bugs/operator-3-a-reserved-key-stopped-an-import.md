# operator-3. One key with the reserved prefix stopped `import` on every run

**Found by** a model that tested the operator's tools.

**How it showed.** After three runs, over 6,000 of 20,000 good keys were still missing, and the advice was to run it again.

**Cause.** The import did not know the prefix, and took the node's refusal for a passing failure.

**Fix.** The key is listed as not copied, like one that is too long. Those are the only two rules for a key's name.

**Cost.** None.

**Tests.** TestAReservedKeyDoesNotStopAnImport.
