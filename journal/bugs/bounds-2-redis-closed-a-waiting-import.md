# bounds-2. Redis closed an import that waited

**Found by** a model that tested the fix of [runbook-4](runbook-4-an-import-stopped-at-the-same-key.md).

**How it showed.** With Redis's `timeout 10`, each run ended with `EOF` after the same 65,898 keys.

**Cause.** The connection was idle during the new wait for room, and an import never connects again.

**Fix.** It pings Redis while it stores a page.

**Test.** TestAnImportThatWaitsIsNotClosedAsIdle.
