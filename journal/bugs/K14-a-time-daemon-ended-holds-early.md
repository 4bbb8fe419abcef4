# K14. A time daemon could end holds early

**Found by** a model that listed the unsafe defaults. It was not shown on a real machine, since that would mean slewing the clock of all its processes.

**The cause.** Keys aged by the time since boot, which a daemon corrects by making it run fast. By default chrony adds up to a twelfth, so a hold of ten minutes could end 46 s early. The fault model only advised a limit.

**The fix.** A node compares that clock with `CLOCK_MONOTONIC_RAW`, and the stopwatch leaves out all that it gains. So keys age by the slower of the two.
The raw clock alone would have been simpler. But a crystal can be fast too, where the daemon is right, and a stopwatch that an earlier release had saved would be on another scale.

**What remains.** Both clocks may be fast, which no machine can measure for itself. Slew is also not seen while a node's process is down, so a restart can count that of its gap.

**Cost.** One more system call in a millisecond.

**Tests.** TestTheStopwatchLeavesOutWhatADaemonAddsToTheClock and TestOnlyWhatTheClockGainsIsSlew.
