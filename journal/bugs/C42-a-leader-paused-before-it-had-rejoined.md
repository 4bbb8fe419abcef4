# C42. A leader that was paused before it had rejoined ended its own hold early

**How it showed.** After a power cut, the new leader's machine was paused for 2 s before its first entry had committed. It woke, wrote a hold, stepped down, and was elected again. The hold ended 1.8 s early.

**Who found it.** A model that did not write the change, in a review of the fixes, with the random runs of [C40](C40-a-successor-that-lacked-the-hold.md) and restarts added.

**Cause.** Its report lacked the pause, and rested on no wall clock. But a report limits the others only if its voter has rejoined ([C5](C5-a-voter-that-stayed-up.md)), or is a leader that has
measured its outage and heard nothing since ([L1](L1-clocks-that-jump-in-an-outage.md)). This one was neither, and was outvoted.

**Fix.** The second rule now holds for any restarted leader whose report rests on no wall clock, so also if it has led or heard a leader since it started.

**Cost.** If such a leader's last reading was late, holds can end that much later, as with any voter that stayed up ([C23](C23-delays-before-elections-add-up.md)). No format changes.

**Test.** TestAHoldLastsThoughItsLeaderWasPausedBeforeItHadRejoined fails without the fix.

**Checked** by its author, in the simulator only. Without the fix, 4 of 16,000 of those runs gained over 30 ms. With it none of 30,000 did. No machine that had been paused restarted in them, and no disk was lost.

**Tested** by a model that did not write the fix: on real processes with right clocks, in 433 starts with crash loops, pauses, empty disks and slow links, no hold ended early, and none was over 0.94 s late. The pause of a leader's clocks was tried only in the random runs of [C40](C40-a-successor-that-lacked-the-hold.md)'s entry.
