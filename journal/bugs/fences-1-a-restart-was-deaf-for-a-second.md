# fences-1. Under a leader with a fast clock, a restart was deaf for a second

**Who found it.** A model that tested the fixes to rejoining.

**How it showed.** One node was dead, and another died 0.9 s after a third had restarted. A third of the groups stayed down. [The first fix of audit-3](audit-3-one-fast-clock-ended-a-proof.md) had caused this.

**Cause.** The start ignored its leader until other voters spoke. But a leader with a majority stays in office, so none did, and the proof ended on one clock's word.

**Fix.** A heartbeat has group time, which a majority of the clocks have reached. That is the second opinion. And the end of the wait now only withholds the proof, until a voter agrees. Meanwhile the mark has none, since the clock may be set before the next start.

**Cost.** A process that restarts while its proof is withheld has lost it.

**Test.** TestAWrongClockAndAnotherFaultEndNoProof has this story, and those of fences-2 and fences-3. Each fails without the fix.
