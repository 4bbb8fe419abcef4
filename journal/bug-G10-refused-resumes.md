# G10. Resumed writes, `Cancel` and `Fate` were refused, as `Unknown`, with time left

**How it showed.** At `MaxPending` all three ended at once, and `Fate` also in any overload. So the ways to settle a write failed just when many were in doubt.

**Cause.** The bound was applied to every request alike, and `Fate` was counted with the reads.

**Fix.** They have a bound of their own, so neither kind keeps the other out. At that bound the caller waits, in turn, until there is room, its time is up or the client is closed. Its request is not copied meanwhile, so memory stays bounded.

A callback must not wait: it may run on the goroutine that reads the replies that would make room. The client tells a callback by its stack, which it reads only when the group is full. What callbacks start is taken up to twice the bound. Beyond that it is still `Unknown`, with `ErrMaxPending`: a caller that cannot wait, a bound and no refusal cannot all be had.

**Cost.** `Start` with `WithID` can now block. A group can have three times `MaxPending` requests. Speed was not measured.

**Tests.** TestWhatSettlesAWriteIsNeverRefused, TestMaxPendingBoundsResumedWritesToo, TestResumedWritesDoNotKeepFreshOnesOut, TestResumedWritesBeyondMaxPendingWaitForRoom, TestAResumedWriteWaitsForRoomOnlyUntilItsTimeoutOrClose, TestACallbackThatResumesWritesDoesNotWaitForRoom. TestNoWriteThatACallbackResumesIsRefused is expected to fail. TestFullQueue demanded the refusal, and now demands that the write is sent.

**Checked** by someone who did not write the fix: its tests in `internal/settle` fail without the fix, and the change to TestFullQueue is what the promise asks. Sixty goroutines resumed, abandoned and cancelled writes through elections at a `MaxPending` of 1 and of 3, under the race detector: nothing hung, and the counter matched the outcomes. Callbacks are also found with more inlining, and with none. A lock that is held across `Start` was no safer before, since a refusal ran the callback inside it. The only rule seen that needs no look at the stack, that `Start` never waits, would refuse more callers.
