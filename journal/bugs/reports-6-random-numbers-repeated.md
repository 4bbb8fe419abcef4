# reports-6. `math.random` repeated across calls

**Found by** a model that tried other systems' bug reports.

**How it showed.** 500 pipelined scripts each drew a number below a billion, and got two different numbers. Booking codes made so would collide.

**Cause.** The seed was the group's time and version. Scripts of one entry share the time, and the version moves only with a change. Different groups often share both.

**Fix.** From level 10 the seed also has the write's request ID, and the script's place in its transaction. A write runs once for an ID, so every resend gets the same numbers.
Time and version stay in the seed, so that the ID alone does not decide them.

**Cost.** None.

**Tests.** TestRandomNumbersDifferBetweenCallsAndNotBetweenReplicas in `internal/core/machine`.
