# C24. A first reading that had waited in a pause made holds late

**How it showed.** A voter started empty, and was paused for 6 s just before its first reading. The others were killed, and then all restarted. Holds ended 6.1 s late in 11 of 24 runs, with every clock right.

**Who found it.** A tester of [C18](bug-C18-a-voter-without-a-report.md)'s fix, on real processes. That fix brought it. This one is the tester's.

**Cause.** A first reading was ignored only if it was older than the process. One that waited through a pause is not.

**Fix.** Its age is compared with the time since the first reading came.

**Cost.** On a link that is always slow, a voter without a report takes its first entries one round trip later.

**Test.** TestAFirstReadingThatWaitedInAPauseIsNotFollowed fails without the fix. With it, none of 18 runs of the tester's case was late, and C18's case still held.
