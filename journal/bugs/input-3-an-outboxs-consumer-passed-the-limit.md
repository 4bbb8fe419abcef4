# input-3. An outbox's consumer passed the memory limit without bound

**How it showed.** A consumer with a name of 7,000 bytes read 400,000 results and acknowledged none. With a limit of 100 MiB the nodes reached 1,175 MiB, died, and died again at each start.

**Who found it.** A model that tested bad input, on real processes.

**Cause.** Every read of an outbox by a known consumer was exempt from the limit. Each pending entry takes 300 bytes and a copy of its owner's name.

**Fix.** From level 12 on, the exemption needs a name of up to 128 bytes. An outbox's groups share 2,048 pending entries: a read gets no more than its group has left, and `OOM` if that is none. Claims go on, since a worker must take over what a dead one has left, but not with `FORCE`.

**Siblings.** `CART CONFIRM` was exempt if any key had its record's name, and could so begin a cart. It now needs a record. The steps of carts stay exempt, and the carts that have begun bound them.

**Cost.** Beyond the limit, a group with many pending entries must acknowledge those first.

**Tests.** TestAnOutboxsConsumersHoldLittleBeyondTheMemoryLimit and TestNoCartBeginsAtTheMemoryLimit fail without the fix. The model's script gets `OOM` at 138 MiB, as on any other stream.
