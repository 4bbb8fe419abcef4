# cuts-3. A script past a limit on depth left half a transaction

**Found by** a model that tested the fix of [dates-2](dates-2-a-large-value-left-half-a-transaction.md).

**How it showed.** `MULTI`, `DEL`, a script that recurses 300 deep, `EXEC` ran the `DEL` alone.

**Cause.** That fix knew only the limits that stop a script. Those on depth raise an ordinary error, which `pcall` can catch.

**Fix.** The limits on the depth of calls, replies, JSON and patterns are noted too, and so is a reply of RESP3. If the script then fails, its transaction changes nothing.

**Test.** Two more cases of TestAScriptBeyondALimitAbortsItsTransaction.
