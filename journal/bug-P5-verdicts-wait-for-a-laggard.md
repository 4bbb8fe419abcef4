# P5. If the majority needs a voter that is far behind, verdicts wait for its whole catch-up

Also found as W2. **Open.**

**How it showed.** A node was cut off or frozen for a while. Just as it returned, others died, so that the majority needed it. It voted at once, and a leader was elected. Nothing was decided until it had fetched what it lacked:
744 ms for 800 MB over loopback, and 17 s over a link of 100 Mbit/s. It can happen at any election, and not only in a cold start.

**Cause.** The old term closes when a majority holds the new leader's first entry, and a voter can hold that only after all before it.

**What was tried.** No code yet. Putting the election off until the laggard has caught up would keep the promise's letter, and answer no write sooner.
A rule that answers sooner would have to let a voter acknowledge an entry without the log before it. Whether one can be safe has not been settled.

**Tests.** TestVerdictsDoNotWaitForAVotersSnapshot and TestVerdictsArePromptThoughTheSuccessorNeedsAVoterThatIsBehind are expected to fail. The audit's plans `behind` and `narrow-behind` show it on real processes.
