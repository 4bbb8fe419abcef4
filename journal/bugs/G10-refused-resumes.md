# G10. Resumed writes, `Cancel` and `Fate` were refused, as `Unknown`, with time left

**How it showed.** At `MaxPending` all three ended at once, and `Fate` also in any overload. So the ways to settle a write failed just when many were in doubt.

**Cause.** The bound was applied to every request alike, and `Fate` was counted with the reads.

**Fix.** They have a bound of their own, so neither kind keeps the other out. At that bound the caller waits, in turn, until there is room, its time is up or the client is closed. Its request is not copied meanwhile, so memory stays bounded.

A callback must not wait: it may run on the goroutine that reads the replies that would make room. The client tells a callback by its stack, which it reads only when the group is full. At first, what callbacks started was taken up to twice the bound, and was `Unknown` beyond that.

Now it is always taken, and the client slows its sources down instead. Beyond twice the bound, the group's fresh writes and reads are refused, so no more of its writes come into doubt. A callback that runs inside a `Start` has its caller's goroutine, so there it waits, as the caller would. For that, only a deep chain of callbacks moves to a new goroutine (G14), and not any while a hundred wait.

**Cost.** `Start` with `WithID` can now block. A group can have three times `MaxPending` requests. Speed was not measured.

It can have more if one callback resumes many writes, or if the callbacks of a group that serves resume writes of one that does not. The second has a bound for the whole client (G26), and the first has none. The other ways are to refuse them, or to stop the callbacks of groups that serve.

**Tests.** TestWhatSettlesAWriteIsNeverRefused, TestMaxPendingBoundsResumedWritesToo, TestResumedWritesDoNotKeepFreshOnesOut, TestResumedWritesBeyondMaxPendingWaitForRoom, TestAResumedWriteWaitsForRoomOnlyUntilItsTimeoutOrClose, TestACallbackThatResumesWritesDoesNotWaitForRoom. TestNoWriteThatACallbackResumesIsRefused, TestCallbacksThatResumeEveryWriteSlowTheirSourceDown. Two of these demanded the refusal beyond twice the bound: TestACallbackThatResumesWritesDoesNotWaitForRoom now demands a commit, and TestMaxPendingBoundsResumedWritesToo demands the bound of a gateway that resumes each write that times out. TestFullQueue demanded the refusal, and now demands that the write is sent.

**Checked** by a model that did not write the fix, before what callbacks start was always taken: its tests in `internal/settle` fail without the fix, and the change to TestFullQueue is what the promise asks. Sixty goroutines resumed, abandoned and cancelled writes through elections at a `MaxPending` of 1 and of 3, under the race detector: nothing hung, and the counter matched the outcomes. Callbacks are also found with more inlining, and with none. A lock that is held across `Start` was no safer before, since a refusal ran the callback inside it. The only rule seen that needs no look at the stack, that `Start` never waits, would refuse more callers.

The later change was checked too, by a model that did not write it. Its four tests fail without it. It let a serving group's callbacks fill a stalled group without bound (G26). TestACallbackThatResumesWritesDoesNotWaitForRoom is as strict as before. TestMaxPendingBoundsResumedWritesToo has a tighter bound for a narrower case, and missed that; G26's test covers it, and TestResumedWritesBeyondMaxPendingWaitForRoom covers direct callers. A callback inside a `Start` that resumes a write while it holds a lock that other callbacks need now stalls the client: at twice `MaxPending`, one such run waited a whole `Timeout`. The comment of `Start` forbade that already, and now names callbacks.

**Tested** by a model that did not write the fix: on real nodes, 206 clients with a `MaxPending` from 1 to 8,192 resumed writes from their callbacks, through 12 faults. Each callback came once and in time, and all 310,000 outcomes fitted their keys.
