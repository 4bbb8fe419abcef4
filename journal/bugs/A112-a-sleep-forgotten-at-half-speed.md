# A112. A replica forgot its sleep while group time ran at half speed

**How it showed.** All clocks were set back two minutes. A leader and a follower then slept, and their clocks were set back again. They woke cut off, and the leader took one write.
`FATE` for an earlier term then said `not-applied` of an ID that had expired, in three runs of three.

**Who found it.** A model that did not write the change, while trying to break [A110](A110-fate-at-a-leader-whose-clock-was-set-back.md)'s fix on real processes.

**Cause.** That fix forgot what the time since boot had shown whenever the estimate of group time fell. At half speed it falls with each entry.

**Fix.** The bound falls by as much as the estimate does. The fix is the finder's.

**Cost.** A replica that has slept can keep too high a bound until it restarts. It then leaves more questions to a confirmed leader. No format changes.

**Test.** TestLatestKeepsASleepWhileTimeRunsAtHalfSpeed fails without the fix. The first case was run three more times, and gave `unknown`.

**Tested** by a model that did not write the fix: the first case gave `unknown` in three runs of three. Without the fix it gave `not-applied`, and the new test fails. No wrong answer was found, but the bound can stay too high without any sleep, so that a leader that is cut off says `unknown` of fresh IDs.
That happened after half speed under load, where falls of under a millisecond go uncounted (three runs of three, and not before this fix), and after a pause just as the time since boot had been read (two of two, and before this fix too). Retention was 10 s.
