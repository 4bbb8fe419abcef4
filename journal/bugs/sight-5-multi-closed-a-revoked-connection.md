# sight-5. `MULTI` closed a revoked connection in the middle of its pipeline

**Found by** a model that tested the fix of edge-3.

**How it showed.** After a revocation, a plain `MULTI` got "MULTI takes no arguments", and the connection closed. Another model saw go-redis then run its pipeline twice, in two runs of five (scout-3).

**Cause.** A refused `MULTI` closes its connection, so that the commands behind it do not run alone.

**Fix.** Nothing runs on a revoked connection, so it needs no such care, just as one that has not logged in.

**Test.** TestARevocationAnswersTheRestOfAPipeline now has a transaction.
