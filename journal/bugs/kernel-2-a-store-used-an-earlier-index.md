# kernel-2. `t[i] = f()` used another index than in Redis

**Found by** a model that read the fixes to the core, and compared scripts with Redis.

**How it showed.** `f` advanced `i` and returned the next argument. Redis then stored `ann` in the seat, and Verdict `bob`, with no error. The same held for `{[i] = f()}`, and for the table itself.
Besides, `for p = 0.3, 0.3` ran once and in Redis never, and `table.insert(t, 0, x)` moved nothing.

**Cause.** Lua gives an instruction a local variable itself, and not a copy. [commands-2](commands-2-lua-differed-from-redis.md) had mended that for operators and reads, and missed stores.

**Fix,** from level 10. All such places now share one type, `operand`. In a multiple assignment, a variable that a later target sets is copied, as in Lua. A loop starts from `init - step + step`.
`table.insert` below 1 is an error: Lua would move every key from there up, which no script can want.

**Left** (ward-3). A model that tested the fix found that `t[i], t[f()], i = 7, 8, 9` and `t[true and i] = f()` still differ. Lua's manual leaves that order undefined, and Redis's follows from how its compiler folds constants. The reference now lists it.

**Test.** Seven more cases of TestScriptsGiveRedissAnswerOrAnError. Six fail without the fix.
