# C40. One heartbeat of a successor let a paused leader's hold end early

**How it showed.** A leader's machine was paused for 2 s, and the others elected a successor. The old leader woke, wrote a hold, and heard one heartbeat.
The successor died before anyone had its entries. The old leader was elected again, the hold committed, and it ended 2 s early. No other node restarted, and no clock was set.

**Who found it.** A model that did not write the change, in a review of the fixes. It is a case that [C7](C7-a-leader-whose-clocks-stopped.md) had missed.

**Cause.** The successor counted the pause, which was right for its own log. Its reading raised the old leader's report, while the hold was still in that one's log.
No report lacked the pause after that. A follower that had taken the hold forgot the pause in the same way.

**Fix.** A voter with writes that may not have committed takes no higher reading from a later leader, until it has an entry of that term. Its log is then part of that leader's.
The append that brings the entry may raise the report, so both reach the disk in one record. To the other rules, a reading that is left out is a lost one.

**Cost.** A report that is too low, as after a clock was set back, stays so until that append. No format changes, and no vote or acknowledgement depends on it.
If the power fails before that append, holds can end late by what the report lacked; see below.

**Test.** TestAHoldLastsThoughItsLeaderHasHeardASuccessorThatLackedIt fails without the fix.

**Checked** by its author, in the simulator only. Random runs paused leaders' clocks and lost messages by kind, and compared every committed entry with every earlier write.
Without the fix, 10 of 12,000 gained over 30 ms. With it none did. That script is not kept.

**Tested** by a model that did not write the fix: in 20,000 random runs of the simulator with paused leaders, restarts and lost messages, in which at most one machine restarted with a clock that had jumped, no hold ended early. On real processes, holds stayed within their bounds through crash loops, pauses and slow links.
It has one more cost. With right clocks, runs that lost over 150 ms at one election rose from 69 to 102 of 1,500. In the one that was traced to its end, a former leader woke, followed an old heartbeat, and lost power a moment later. That is of [C23](C23-delays-before-elections-add-up.md)'s kind, and did not show in 80 such rounds on real processes.

**Tried, and left out.** That testing model proposed that such a voter ignore a lower reading too, if it comes without entries. That brought the 102 runs back to 69.
But a heartbeat may be all that a voter hears of its leader's pause. With the change, a hold ended 4 s early in TestAHoldLastsThoughOnlyHeartbeatsToldAFormerLeaderOfThePause, which passes without it.
So the cost stays. It was at most 0.6 s at one election, and 0.9 s in one run.
