# N36. `unknown` came late at a node whose group of two had a mute voter

This bug is open.

**How it showed.** In seed 5012291 of the simulator, nothing that one of two voters sent arrived. A third node said `unknown` after 820 ms, where the simulator allows four election timeouts, or 800 ms. The answer was true. The seed fails at 9c0f860 too.

**Who found it.** A developer, in a run of 31,000 fresh seeds. It was not tried on real processes.

**Cause.** Not traced. The leader stayed in office for the first 200 ms, and its replies until then counted as a sign of a majority.

**What was tried.** Nothing, for lack of time.

**Test.** TestUnknownIsPromptAtANodeWhoseGroupOfTwoHasAMuteVoter plays that seed, and is expected to fail.
