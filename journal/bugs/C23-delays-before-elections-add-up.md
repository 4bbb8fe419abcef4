# C23. Delayed messages before an election make holds late, and that adds up

This bug is open. It is what the fix of [C22](C22-a-paused-follower-made-holds-late.md) leaves of a cost of [C7](C7-a-leader-whose-clocks-stopped.md).

**How it showed.** In the simulator, a leader's links are slowed by most of an election timeout, and the power fails just after its next append has arrived. After 24 such rounds, a hold ends over 2 s late.

**Who found it.** The author of C22's fix, while looking for its siblings.

**Cause.** A follower cannot tell a delayed message from one whose leader's clocks stood still. So it gives up that time before it takes the entries. If no timely reading follows, the next leader does not count the time.
A follower does not notice its own pause if that is under a fifth of a timeout, and C22's fix lets 50 ms pass in any case. A longer pause is lost too if the leader then stays silent for a whole timeout.

**Limits.** Holds end late, and never early. Each election loses about the delay of the last messages before it: up to two timeouts, or more if the delay grew by steps.

**Why it is open.** Keeping every late append aside, as C22's fix does after a pause, would stall writes whenever links become slow. A resend with a fresh echo is just as late on such a link.
The old leader's report could overrule the low one if its machine has stayed up, but reports do not say that, and it would not help in a power cut. Neither was built.

**What was tried.** A follower kept its report if the echo allowed that a delay explained the whole gap. This bug's test then passed.
But a paused leader's echo is just as old, so holds ended early by 51 to 291 ms in TestNoPauseOfALeadersClocksEndsAHoldEarly, and TestALeaderWhoseTwoClocksStoppedBrieflyEndsNoHoldEarly failed too. It was not taken.

**Test.** TestSlowLinksBeforePowerCutsDelayNoExpiry is expected to fail.

**Ended:** The delay counts if the old leader is heard and its machine stayed up. Otherwise nobody witnessed it, which is now the stated rule. See [79](../79-witnessed-time.md).
