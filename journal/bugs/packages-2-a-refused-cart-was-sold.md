# packages-2. Node's `confirmCart` threw `Refused` for a cart that was then sold

**Who found it.** A model that tested the client packages, and independently the test for [gateway-9](gateway-9-close-took-a-writes-outcome.md).

**How it showed.** A gateway called `close` with 300 confirms in flight. All threw `Refused`, and the next `finishCarts` sold them.

**Cause.** "This call changed nothing" was judged for one step, and escaped as the answer of the whole confirm.

**Fix.** In Node, Python and Java, a refusal after the first step gives `pending`. **Cost:** the caller sees the refusal only when it repeats the call.

**Test.** TestWritesInFlightAtCloseHaveOutcomes, for Node.
