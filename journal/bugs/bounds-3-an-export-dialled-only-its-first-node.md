# bounds-3. An export with a new secret dialled only the node that it was given

**Found by** a model that tested the fix of [runbook-5](runbook-5-an-export-kept-its-old-secret.md).

**How it showed.** The node of `--addr` stopped, and then the secret changed. The export printed nothing more.

**Cause.** It made a new client only if `--addr` answered.

**Fix.** It also dials the nodes that its old client knows. If its secret is revoked and not replaced, it still exits only once `--addr` says so, and logs `WRONGPASS` until then.

**Test.** TestAnExportTakesANewSecretAndEndsWithoutOne.
