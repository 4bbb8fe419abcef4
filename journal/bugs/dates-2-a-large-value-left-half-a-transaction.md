# dates-2. A value over the limit left half a transaction

**Found by** a model that tested the fixes to pipelines. `MULTI`, `DEL`, `SETRANGE a 1048577 x`, `EXEC` ran the `DEL` alone. So did an `EVAL` that stores an argument of over 1 MiB. Redis runs both whole.

**Cause.** A transaction goes on after a command's error, as in Redis. The check from [data-5](data-5-half-a-transaction.md) keeps Verdict's own limits out of that, but only when a command is queued.
It ignored the offset. And it cannot know what a script will do, or how long a value is that `APPEND` will meet.

**Fix.** A `SETRANGE` whose offset and value pass 1 MiB is refused when it is queued. From level 10, the rule also holds when the transaction runs (`Evaluator.multi`): if a command fails where Redis might have run it, nothing changes.
That covers a value that outgrows its limit, a script that is stopped at a limit, and a script that fails after a call which Verdict refused for its size, slot, option or unknown name.
A script that handles such a refusal with `pcall`, and succeeds, stops nothing. Entries below level 10 keep their results.

| Not chosen | Why |
|---|---|
| Refuse a script's large argument when it is queued | It may be valid, and a script can build a large value from small ones. |
| Abort for any script that fails | The manual promises Redis's behaviour for a script's own errors. |

**Cost.** Such an `EXEC` gives one error in place of an array. A script that fails at one of the listed differences from Redis's Lua, such as a missing library or `#!lua`, still fails alone, like one with a typing mistake.

**Tests.** TestACommandBeyondALimitAbortsItsTransaction, and TestAScriptBeyondALimitAbortsItsTransaction, which was expected to fail and now has seven cases.

**Changed test.** TestTheScriptsOfATransactionShareTheirLimits demanded that two scripts of three take effect. It still does at level 9, and demands that none does at level 10.
