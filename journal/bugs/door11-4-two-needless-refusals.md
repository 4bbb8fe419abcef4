# door11-4. Two needless refusals

**Found by** a model that tested the packages and adapters. Both refusals are true.

**Mended.** After `SELECT 1`, `MULTI`, `ONCE id EXEC` and `SELECT 0`, the next write got a late `NOTREADY`, and the connection ended. This remained of [late10-4](late10-4-an-exec-without-a-slot.md).
The refused commands had not given their transaction a slot, so its ID could not be cancelled. Now their words do, as outside a transaction. The `EXEC` cancels its ID and says `EXECABORT`, or gives an earlier copy's reply.
TestATransactionThatOnlyItsConnectionRefusedIsCancelledBeforeTheNextWrite fails without that.

**Open.** With TLS, a client was idle for 100 ms, sent a write and closed its side. 5 writes of 260 were refused, and none of 230 at b01ab46a. This remains of [late10-3](late10-3-an-idle-client-with-tls.md).
The kernel times only the alert, in ticks. If a tick falls before the read, the write may have waited since the last read.

Passing over a wait of up to 10 ms was tried. TestAWriteIsLateIfItsClientClosedDuringAPause then fails: a `DEL` runs whose client closed 1 ms before the end of a pause of 200 ms. The two look alike, and the refusal is the lesser harm.

**Expected to fail:** TestATickBeforeTheReadDoesNotMakeAnIdleClientsWriteLate
