# G100. On a long link, one caller who left got the next writes refused

**How it showed.** A gateway was 80 ms from a healthy, idle cluster. One caller gave up a read after 70 ms. Of the next 500 writes, 492 ended with `ErrOverloaded`, in six runs of six. The refusals were true.

**Who found it.** A testing model, on real processes.

**Cause.** As in [G51](G51-one-caller-left-in-an-outage.md), a request that is given up after 60 ms closes the window. It stayed closed, though the answer then came without a mark.

**Fix.** If only such callers have closed the window, it opens once the last of their requests has been served.

**Cost.** After a stall in which callers left, a node that marks nothing may get a burst at once, as it does if nobody leaves. That was not measured. No format changes.

**What is left.** Until that answer comes, writes can still be refused. That is the open part of G51.

**Test.** TestAnUnmarkedAnswerToTheLastCallerWhoLeftOpensTheWindow fails without the fix. The first case was run three more times, and all 500 writes committed in each.

**Tested** by a model that did not write the fix: on real processes, the first case got 493 to 495 of 500 writes refused before the fix, and none with it, in three runs each. A burst after a real stall was only read; it cannot make a refusal untrue.
