# late10-3. An idle client that ended TLS right behind its write was refused

**Found by** a model that tested the fixes of late writes.

**How it showed.** With no fault, 19 of 60 such writes got `NOTREADY late`. b01ab46a refused none.

**Cause.** The kernel times the alert, and not the command before it. So the time since the previous read was taken for the command's age, and that was the client's idle time.

**Fix.** That is done only if the alert itself has waited to be read. A pause that the process has noticed shows in the burst's date.

**What remains.** The kernel's clock can tick between the alert and the read: 1 of 30 was still refused. Going by noticed pauses alone would miss a stall of under 150 ms.
The find's other half-closes are those of [496](../496-late-writes-that-remain.md#a-half-close-after-a-wait).

**Test.** TestAnIdleClientWithTLSMayEndItsInputRightBehindAWrite.
