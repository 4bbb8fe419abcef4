# A90. A resend with a valid ID shared an earlier copy's `IDAHEAD`

**How it showed.** Two copies of a write whose ID was 61 s ahead waited behind a backlog at a follower. One was forwarded, and its answer was held up.
When the ID was 59.5 s ahead, another connection sent it and got `IDAHEAD`, in 8 runs of 8. Nothing was lost, and the next resend committed.

**Who found it.** A testing model, on real processes, while trying to break [A80](A80-a-later-write-that-expired.md)'s fix. By reading, it is older than that fix.

**Cause.** Under a backlog, a resend joins the proposal that is under way, and gets its outcome. But `IDAHEAD` is true of one attempt only.

**Fix.** A proposal is not shared if its ID may be ahead, which is from 30 s ahead of the estimate of group time. A node without an estimate goes by its wall clock.

**Cost.** Each resend of such an ID is forwarded, and lengthens a backlog. Speed was not measured. No format changes.

**Limits.** A node that has no estimate yet, and whose clock is over 30 s ahead of group time, could still share an `IDAHEAD`. That is [A100](A100-a-fast-clock-shared-an-idahead.md), since mended.

**Test.** TestAResendWithAValidIDDoesNotShareAnEarlierIDAHEAD fails without the fix, with an estimate and without one.
The testing model's script ran twice with the fix. With the ID 61.2 s ahead it showed nothing, since the first copies were forwarded too late to be ahead.
With 62.5 s, they got `IDAHEAD` and the resend committed. Without the fix, that resend got `IDAHEAD` too, in one run of one.

**Tested** by a model that did not write the fix: on real processes, the first case's resend committed in 18 runs of 18. Without the fix it got `IDAHEAD` in 7 of 7.
The first copies often report the resend's commit, which does not show that they were forwarded late: with the ID 62.5 s ahead and no resend, they got `IDAHEAD` in 8 runs of 8.
Under a backlog, 201 copies of an increment took effect once, with IDs 31 to 61.5 s ahead. In 150,000 pipelined calls with 29 faults, none was out of order or got a false `IDAHEAD`. A node without an estimate was only read.
