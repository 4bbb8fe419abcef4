# sight-1. Plain load can make a client seem to have gone

**Found by** a model that tested the fix of [gateway-13](gateway-13-a-stall-hid-a-hang-up.md). It is a cost of that fix, and has not been removed.

**How it showed.** 32 runs of `redis-cli --pipe` each sent 2 MB to a proxy at once, with no fault. A quarter of the writes got `NOTAPPLIED no-leader`, and half with 48 runs. None did before the fix.
Behind a queue of 1.5 s, a node also refused `INCR` followed by `QUIT`, and a pipeline of 300 small writes over TLS.

**Cause.** Each of those connections had no reply for over 400 ms, while a hang-up could not have been seen. After `QUIT`, a node neither reads nor probes.

**Not tried.** A node could read ahead until the end of the input shows. That needs a date for each piece that it keeps, or the proxy's timeout would refuse the same writes. After `QUIT` it could go on reading and probing.
A longer limit would bring back the undone sales, so the refusals stay.

**Tests.** A connected client sends `INCR` and `QUIT`, and a mock backend holds the write for 800 ms. Its lease has then ended.
With `PING` in place of `QUIT` it has not (TestAWriteWaitsInAQueueWhileItsClientIsConnected). The bulk loads and TLS have no test.

**Expected to fail:** TestAWriteBeforeQuitWaitsInAQueueWhileItsClientIsConnected.
