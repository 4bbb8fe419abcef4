# watch-1. A busy node forgot watches of absent keys after a second

**Found by** a model that read the code, as a lead. It was shown in a test of the state machine, and not on real processes.

**How it showed.** `WATCH` of a free seat, two seconds of thought, and `EXEC` gave null, though nothing had changed. No answer was wrong, but such a client could never succeed.

**Cause.** These watches count as brief outcomes, and were forgotten with them, at the mark. Once plain writes have used their share of memory, the mark follows a second behind. That refuses nothing, and `status` does not show it.

**Fix.** From level 10, the mark spares a watch for a minute, unless brief outcomes are at their hard limit.
Sparing it for the whole retention period was not chosen: 64 groups may hold 512 MiB of watches, which would drive a small node to that limit.

**Cost.** A minute of watches stays in memory, at about 150 bytes each.

**Test.** TestAWatchOfAnAbsentKeyOutlastsTheMark fails without the fix.
