# commands-2. Scripts differed from Redis in ways that the reference did not list

**Found by** a model that tested the commands, one that fuzzed scripts against Redis 7.0, and one that tried other systems' bug reports.

**How it showed.** `math.floor(4^1.5)` was 7. `return {double=1.5}` gave an empty array. `%+u` printed a sign, `tonumber('+1', 16)` was nil, and `table.foreach` was missing. There were some twenty such differences.

**Cause.** The interpreter is our own. Its series were good to 14 digits, and it left conversions to Go's packages, which differ from C's.

**Fix.** From level 10:

| | Now |
|---|---|
| `^`, `math.pow`, `exp`, `log`, `log10` | Computed with pairs of floats, to some 100 bits, and then rounded. They use only exact operations, so replicas agree. |
| `string.format` of integers and infinities, `tonumber`, `bit` above 2^51, `math.modf`, `string.find` without special characters | As in Redis |
| `<` and `<=` with metatables, `__metatable`, a local operand that the other operand changes | As in Redis |
| `table.foreach`, `foreachi`, `string.gfind`, `math.ldexp`, `frexp`, `deg`, `rad`, `redis.REDIS_VERSION` | Added |
| A reply of a type of RESP3, the metatable of strings, `.5` in JSON | An error |
| A zero byte in a pattern, in `%c` or in a short `%s` | An error. Redis silently cuts the text off there, and copying that would lose data. |

An entry of a lower level runs as it did, to the step. Library members that are new are found by name, but `pairs` does not list them.

**Left, and listed in the reference.** What Lua leaves undefined: the length of a table with holes, and the order of equal elements after `table.sort`. A few forms that get a clear error.
The last bit of a power or logarithm: of about 3,700 random cases each, `exp` and `log` never differed from Redis, `^` twice, and `log10` 125 times, where Redis's C library does not round correctly.

**Cost.** A power or a logarithm takes 40 steps, not 20. Each mended place keeps its old behaviour beside the new.

**Tests.** TestScriptsGiveRedissAnswerOrAnError in `internal/core/lua`, whose old replies were checked against d0d74786. TestScriptsReplyAsInRedis now runs at both levels.
