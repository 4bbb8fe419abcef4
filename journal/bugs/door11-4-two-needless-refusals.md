# door11-4. Two needless refusals remain

**Open.** **Found by** a model that tested the packages and adapters. Both refusals are true. No fix has been tried, and there is no test.

- With TLS, a client was idle for 100 ms, sent a write and closed its side. 5 writes of 260 were refused, and none of 230 at b01ab46a. This remains of [late10-3](late10-3-an-idle-client-with-tls.md).
- After `SELECT 1`, `MULTI`, `ONCE id EXEC` and `SELECT 0`, the next write gets a late `NOTREADY`, and the connection ends. This remains of [late10-4](late10-4-an-exec-without-a-slot.md).
