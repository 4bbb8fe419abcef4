# watch-1. A busy node forgot watches of absent keys after a second

**Found by** a model that read the code, as a lead. It was shown in a test of the state machine, and not on real processes.

**How it showed.** `WATCH` of a free seat, two seconds of thought, and `EXEC` gave null, though nothing had changed. No answer was wrong, but such a client could never succeed.

**Cause.** These watches count as brief outcomes, and were forgotten with them, at the mark. Once plain writes have used their share of memory, the mark follows a second behind. That refuses nothing, and `status` does not show it.

**Fix.** From level 10, the mark spares a group's latest 16 KiB of watches, about 110, unless brief outcomes are at their hard limit.

**Tried first.** Sparing all watches for a minute. A model that tested it drove nodes of 384 MiB to the hard limit in 6 s, with 7,000 `WATCH`es of ten keys a second, and other clients' plain writes got `OOM`.

**Cost.** 16 MiB with 1,024 groups. Where a group has more watches than that, the older ones still lapse on such a node, as the protocol now says. That is open.

**Expected to fail:** TestAWatchOfAnAbsentKeyOutlastsTheMarkAmongManyOthers. The same watch holds on a node with room.

**Test.** TestAWatchOfAnAbsentKeyOutlastsTheMark fails without the fix, and with the first attempt.
