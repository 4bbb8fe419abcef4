# A91. A leader's lag and a late echo added up to a wrong `not-applied`

**How it showed.** With a timeout of 1 s, a leader's machine slept for 0.3 to 0.4 s. Its echo then waited for over 0.5 s at a paused node without a replica.
Once cut off, that node said `not-applied` of IDs that had expired up to 0.1 s before, in 6 runs of 7. The IDs were unused, but it could not know that.

**Who found it.** A testing model, while trying to break [A81](A81-a-leader-that-slept-briefly.md)'s fix, on real processes whose monotonic clock could be stopped. The developer of that fix had suspected it.

**Cause.** A leader still echoes with a lag of up to half an election timeout, and the other node takes that lag for an error of its own clock. The reply's wait comes on top of it.
A refusal allowed for the larger of half a timeout and the node's own lag, not for both.

**Fix.** It allows for their sum. The same bound says when an ID is surely ahead, and needs no trace.

**Cost.** The margin grows by the node's lag, and by half a timeout at most. A write whose ID is that close to expiry waits, or gets `unknown`, where it was refused. No format changes.

**Test.** TestALeadersLagAndALateEchoTogetherMakeNoNotAppliedWrong fails without the fix. It also checks that a slightly younger ID is still refused.
The testing model's script gave no wrong answer in one run with the fix.

**Tested** by a model that did not write the fix: on real processes whose monotonic clock could be stopped, the first case gave no wrong answer in 6 runs, with sleeps of 0.3 to 0.45 s and waits of 0.5 to 0.6 s. Younger IDs were still refused.
Without the fix it was wrong in 2 runs of 2. The bound's use for IDs that are ahead was read, and ran in the pipelined calls of [A90](A90-a-resend-shared-an-idahead.md), with right clocks.
