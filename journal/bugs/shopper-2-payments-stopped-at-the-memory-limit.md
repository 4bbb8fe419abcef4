# shopper-2. Payments stopped at the memory limit

**Found by** a model that reviewed carts. No release has it.

**How it showed.** At the limit, begun carts were sold and refunds went on, but the guide's worker got `OOM` for `XREADGROUP` and `XAUTOCLAIM`. No buyer was charged or paid back until there was room, and no outbox could be trimmed.

**Cause.** A pending entry is a new row.

**Fix.** Those commands and `XCLAIM` pass the limit, if they name one outbox and a consumer that it has. The carts that have begun bound the rows. Other streams are still refused, since a pending entry can be several times the size of the entry.

**Test.** TestPaymentWorkersGoOnAtTheMemoryLimit.
