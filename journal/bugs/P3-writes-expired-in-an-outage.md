# P3. Writes that waited through a long outage got `EXPIRED` or `UNKNOWN`

Also found as A4.

**How it showed.** A group stopped for longer than the retention period, while a node that reached a majority held writes for it. When a leader was elected,
they got `EXPIRED`, or `UNKNOWN` if they had no ID of the client's. The Go client said `Unknown`. Nobody could ever learn their outcomes.

**Cause.** The new leader's first stamp moved the ID floor over the whole outage. That threw the outcomes away just before the origins asked for them.

**Fix.** A stamp can say that the floor is held. A floor that lags makes no answer wrong. Each replica counts the time in which its group has not served: it had no leader, its log was stuck,
or the process did not run. A leader holds the floor during that time, and then for twice as much service, up to ten seconds, or the retention period if that is shorter. A replica that has just started assumes the longest outage.

Holding it for the first timeouts of each term would have been simpler. But that misses stalled disks under one leader, and an origin or a client that comes a little later.
And a run of short terms would stop the floor for good. Here followers count too, so an election neither ends the hold nor renews it. If outages keep coming, the floor moves on one whole hold behind, which bounds the table.
The count towards that is part of each replica's record in the log. At first it was not, and a group whose leaders kept restarting then never forgot an outcome.

That still let the floor lag by twenty seconds of service, which can span many outages. With a fault every 5 to 10 s, the audit's `id-window` saw IDs executed 75 s after their time.
So while the floor lags by under half the retention period, a whole hold is two seconds. Only IDs that were old before the outage are at stake then. Two seconds always would fail an origin that is late after a long outage.

A new group has no floor to hold, and the simulator's new check found writes that expired while one waited for its first leader. So founders tell each other in their standings for how long they have waited,
and the first floor is the one that was due then. Each also writes that wait to its log, four times in a retention period, in case they all restart. Time in which every founder is down is not counted; every node is cut off then.
Having no floor at first would be simpler, but a new cluster would then execute IDs of any age, or call them `not-applied`.

A node that is frozen while its group serves for the retention period still gets `EXPIRED`. It counts as cut off.
The proof of outcomes already lets an entry carry any floor, so it covers this unchanged.

**Cost.** Entries have a new flag, which an older release would ignore, and so forget other outcomes than its peers. Version 5 of the log and version 11 of the peer protocol cover it:
old and new nodes do not talk, so an upgrade stops the whole cluster. While the floor is held, a record of the log is about 20 bytes longer. Snapshots and backups are unchanged. After an outage, or under a leader that has just started,
the table holds up to twenty more seconds of outcomes. A write whose ID is over half the retention period old may get only two seconds after an outage, and then `EXPIRED`. Speed was not measured.

**Tests.** TestAWriteHeldThroughALongOutageGetsItsVerdict, TestAPlainWriteOutlivesAnOutageThatIsLongerThanTheRetention, TestAnOriginThatIsLateAfterALongOutageGetsItsVerdict,
TestAWriteThatWaitsForStalledDisksOutlivesTheRetention and TestTheClientLearnsTheOutcomeOfAWriteAfterALongOutage. TestTheFloorCatchesUpAfterAnOutage, TestAGroupThatKeepsStoppingStillForgetsOutcomes and TestAGroupWhoseLeadersKeepRestartingStillForgetsOutcomes bound the hold, and so does TestTheFloorKeepsUpThroughARunOfShortOutages.
TestAWriteOutlivesALongWaitForAGroupsFirstLeader and TestAWriteOutlivesALongWaitForAFirstLeaderAndARestartOfEveryFounder cover a founding.
The simulator now fails any run in which a running node says `EXPIRED` of a write that was young when it came, and `cut-off-only` judges such an answer as it does `unknown`.
`id-rules` took the true answer to a resend after a long outage for a fault. It now leaves out the time in which the group had no majority, and nothing else (TestOnlyAnOutageKeepsAnOldIDAboveTheFloor).

**Checked** by a model that did not write the fix: the tests fail without the hold. Leaders that kept restarting stopped the floor for good, and a restart of every founder still expired writes. Both are mended above, and so is `id-rules`.
Repeated outages under a retention of five timeouts gave every write its outcome. On real processes, a folder of 2cad112 kept its outcomes and its floor through an upgrade, and the floor moved on though all nodes kept restarting.
`tellFromFounding` only moves code, and `three-answers` and `cut-off-only` only gained cases. The proof needs no change, since it lets a stamp carry any floor.
The audit's judge has a minute of slack like that of the old `id-rules`, and was not changed. It would raise the same false alarm after an outage of over a minute.

**Checked** again, by a model that wrote none of those second fixes: their tests fail without them. Folders of 2cad112 were still read, on real processes. Logs that are set aside were only read, and their tests run.
With the count on disk, `id-window` held in `cold-starts` and `stalls`, but IDs were executed up to 52 s late. The short hold brought that to 17 s; its author made these runs. `id-rules` judges as before where no majority was lost,
and with a floor planted two hours behind it failed the same seeds as the old one. The audit's false alarm is now described in its README.
One case is left open, as [N6](N6-a-leader-deposed-for-its-backlog.md). In the simulator, with a retention of 10 s and more writes than lanes of 50 kB/s can carry, leaders kept changing and a write got `EXPIRED` after 37 s. It did so with either hold. Leaders now stay there; N6 says what is left.

**Checked** again, by a model that did not write the later fix: the test of the short hold fails without it. The rule was otherwise only read, for outages just under and over half the retention period. The case of narrow lanes does not come from the hold.
