# E7. A node that its machine does not run gives no verdicts

**What is left is a stated limit**, and no longer a known issue. Its marked test is now TestAnotherNodeGivesAFrozenNodesVerdict, which passes: see [journal 101b](../101b-five-limits.md).

Open by design. It is an exception that [the guarantees](../../docs/guarantees.md) make to the brief. It was found by the author of [the list of promises](../../audit/PROMISES.md), who wrote none of the code.

**How it showed.** A leader is frozen, and a write is sent to it. The others elect a successor. The write has no answer two election timeouts later, though no link is cut.

**Cause.** The process does not run.

**Why it cannot be mended.** Only that process can write to the client's socket. So a frozen node counts as outside the majority, and so do frozen peers for a node that says `unknown` (E8 of the list): no message tells them from peers behind a cut.
The client can ask any other node under the same ID, and the Go client does that by itself.

**Tests.** TestAFrozenNodeGivesItsVerdictsWithinTwoTimeouts is expected to fail.
