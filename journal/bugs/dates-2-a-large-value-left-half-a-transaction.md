# dates-2. A value over the limit left half a transaction

**Mended for `SETRANGE`, and open for scripts.**

**Found by** a model that tested the fixes to pipelines. `MULTI`, `DEL`, `SETRANGE a 1048577 x`, `EXEC` ran the `DEL` alone. So did an `EVAL` that stores an argument of over 1 MiB. Redis runs both whole.

**Cause.** The check from [data-5](data-5-half-a-transaction.md) ignored the offset, and exempts scripts.

**Fix.** A `SETRANGE` whose offset and value pass 1 MiB is refused when it is queued. `TestACommandBeyondALimitAbortsItsTransaction` shows it.

**Still open.** A script's large argument may be valid, so it cannot be refused then. Voiding the transaction when it runs would change what a logged command does, and was not tried.

**Expected to fail:** TestAScriptBeyondALimitAbortsItsTransaction
