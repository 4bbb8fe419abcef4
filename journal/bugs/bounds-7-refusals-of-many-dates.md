# bounds-7. Refusals under IDs of many dates killed a node

**Found by** a model that tested the fix of [state-2](state-2-a-quiet-groups-outcomes-were-undercounted.md), by running that find's own script. Its fixer had not.

**How it showed.** With a retention of 24 hours and back-dated IDs, `no-room` began as intended. But each refusal then took a bucket of 430 bytes, and the node died in 19 s.

**Cause.** Dates of refusals are closed at four a second, and old dates can come faster.

**First fix.** At the hard limit of brief outcomes, a refusal closes a date of over a minute ago at once, without a filter. Every ID of that second that has no outcome is then void. See TestRefusalsOfOldDatesTakeNoBucketsAtTheHardLimit.

That left 48 bytes for each closed date, which no limit counted: 4 MB a group after a whole day of refusals.

**Second fix.** A group's closed dates beyond 384 count as brief outcomes. At their hard limit, the group keeps the latest 384, and one number stands for the rest: every ID that is dated below it, and has no outcome, is void.
That number rises only in an entry that is stamped with the hard limit. Forecasts give up at those, so none counts on an ID that is about to be void.

| Option | Why not (argued) |
|---|---|
| Merge neighbouring dates into ranges | A quiet group's refusals have gaps, so that bounds nothing. |
| Only count the dates | A shortage causes refusals, and so more dates. |
| Always keep at most 384 | It would void unused IDs while there is room to tell them apart. |

**Cost.** After that many seconds with refusals, and once the hard limit is reached, an unused ID that is over five minutes old can get a needless `no-room`. The default retention has too few dates for that. Up to 24 KB a group stay uncounted. Snapshots of level 10 have one more item.

**Test.** TestRefusalsOfAWholeDayTakeBoundedRoom fails without the second fix. It replaces a marked test that demanded ranges, and that a fix without a bound would have passed.

**Expected to fail:** TestAnOldUnusedIDIsServedAfterALongShortage, which shows that cost with 768 closed dates. With 384, the ID is served.
