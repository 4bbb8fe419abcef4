# caught-2. New scripts were refused after a failover was over

**Found by** a model that tested the last fix of [history-9](history-9-verdicts-waited-behind-scripts.md), which caused it.

**How it showed.** A connection's backlog of 2,000 cheap scripts had committed 0.05 s after a failover. Every script that it sent from 0.38 to 0.43 s still got `NOTREADY`.

**Cause.** One caught script marked all later ones for two timeouts, even if it had been served at once.

**Fix.** That ends once the scripts that the election really caught have been answered. Waiting until no call was left failed with a round trip of 14 ms, where a steady stream always has one.

**Tried first.** Letting only a script that still had no credit after one timeout mark the later ones. It mended this, but history-9's pipeline was late again in 6 failovers of 30.

**Test.** TestNewScriptsAreNotCaughtOnceABacklogHasBeenServedInTime fails without the fix.
