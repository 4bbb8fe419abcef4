# gateway-4. A planned stop made ioredis repeat a write that was answered

**Found by** a model that tested the clients and the proxy of d0d74786.

**How it showed.** A Node program sent a hold, and was busy for 700 ms while the proxy restarted. The hold won, and ioredis gave null, 15 times of 15.

**Cause.** The proxy closed its socket 500 ms after the client's kernel had the reply. Node wrote before it read, met a reset, and dropped the unread reply.

**Fix.** In a stop, a connection that has sent plain writes stays half open until its client closes it, for up to five seconds after its last reply, within the stop's time. See also [gateway-2](gateway-2-a-stop-within-a-pipeline.md).

**Cost.** A node or proxy takes up to about five seconds to exit, if a pool keeps a connection that it has just used. Its port for clients is free meanwhile.
A program that is busy for longer than the stop lasts sees what it would after a kill.

**Test.** TestAStopDoesNotResetAClientThatIsBusy.
