# A80. A write that was ahead took effect after a later one whose ID had expired

**How it showed.** A connection sent `REQ a SET k first`, with `a` 65 s ahead, and then `SET k second`. Both passed through the log. The origin got no answers and was paused, and the leader died.
When the origin woke, the second ID had expired and `a` was valid. The first write was proposed again, and `k` ended as `first`.

**Who found it.** A testing model, on real processes, while trying to break [A62](A62-traces-filled-the-memory.md)'s fix.

**Cause.** For a write without a trace, the rule of [A19](A19-a-write-that-was-ahead-took-effect-late.md) needs a later write that is known to have committed. One that gets `EXPIRED` may have committed too, but did not count.
Before A62, this took an ID that was over three minutes ahead.

**Fix.** A write that was sent, and ends with its fate unknown, counts as if it had committed. The earlier write then gets `IDAHEAD`. That is true even if it was only lost, since its ID was ahead when it was sent.

**Siblings.** A write also ends as unknown when its client leaves, or its node is cut off. The writes before it mostly end with it, but not one that stands before a proposal which resends share.
That one could take effect last too, as the developer who mended this showed in a unit test. The same rule covers it.
The other ends were checked by reading. A refusal, `IDAHEAD` and `IDREUSED` change no key. A write that is found committed in another term, or before it was sent, is a resend. `FATE` is not sent as a write.

**Cost.** A lost write whose ID was too far ahead gets `IDAHEAD` in more cases, where it would have been tried again. No format changes.

**Tests.** TestAWriteThatLeftNoTraceDoesNotTakeEffectAfterALaterOneThatExpired and TestAWriteThatWasAheadDoesNotTakeEffectAfterALaterOneThatWasWithdrawn fail without the fix.
On real processes, the testing model's script gave the right order in 3 runs of 3: one with a plain second write, and one with the default retention. The sibling was not tried there.

**Tested** by a model that did not write the fix: on real processes, the first case kept its order in 6 runs of 6, with IDs from 61 to 190 s ahead. So did 506,000 pipelined calls with 89 faults, none of which got a false `IDAHEAD`. The sibling was only read.
**A valid ID could get `IDAHEAD`** in another way, which by reading is older. A resend that shared the proposal of an earlier copy also shared its `IDAHEAD`, though the ID had become valid meanwhile: 8 runs of 8, under a backlog. That is mended by [A90](A90-a-resend-shared-an-idahead.md).
