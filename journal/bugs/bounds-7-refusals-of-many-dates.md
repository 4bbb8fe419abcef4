# bounds-7. Refusals under IDs of many dates killed a node

**Expected to fail:** TestClosedDatesInARowTakeTheRoomOfOne.

**Found by** a model that tested the fix of [state-2](state-2-a-quiet-groups-outcomes-were-undercounted.md), by running that find's own script. Its fixer had not.

**How it showed.** With a retention of 24 hours and back-dated IDs, `no-room` began as intended. But each refusal then took a bucket of 430 bytes, and the node died in 19 s.

**Cause.** Dates of refusals are closed at four a second, and old dates can come faster.

**Partly mended.** At the hard limit of brief outcomes, a refusal closes a date of over a minute ago at once, without a filter. Every ID of that second that has no outcome is then void. See TestRefusalsOfOldDatesTakeNoBucketsAtTheHardLimit.

**What is left.** A closed date takes 48 bytes, which no limit counts. That is 14 KB a group by default, and 4 MB after a whole day of refusals with that retention. Merging neighbours into ranges would bound it, and is untried.
