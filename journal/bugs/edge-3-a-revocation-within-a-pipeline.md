# edge-3. A change of secret made go-redis run part of a pipeline twice

**Found by** a model that tested the clients and the proxy. d0d74786 has it too.

**How it showed.** In ten changes of secret at a proxy, one or two pipelines ran twice, and thousands of winners were told that they had lost.

**Cause.** A revoked connection was closed in the middle of its pipeline. The library logged in with the new secret, and sent all of it again. The fix of [gateway-2](gateway-2-a-stop-within-a-pipeline.md) covered only a stop.

**Fix.** A revoked connection that has sent plain writes ends as in a stop. It is read on, and all its commands are refused.

**Cost.** Such a connection gets `NOTREADY` for up to 4.3 s, unless its client closes it.

**Test.** TestARevocationAnswersTheRestOfAPipeline fails without the fix.
