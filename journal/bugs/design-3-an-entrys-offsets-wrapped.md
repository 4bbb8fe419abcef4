# design-3. An entry's offsets wrapped, and its snapshot could not be loaded

**Found by** a model that reviewed the design, with a test of the state machine.

**How it showed.** 32 valid encoded sequences of 2,048 parts fitted in one entry. The last parts' offsets began again at 0, and the loader refused their replies as out of order.

**Cause.** An entry was bounded by its bytes, on the assumption that each offset takes more than four. A part that voids an ID takes just four.

**Fix.** The leader counts offsets, and ends an entry before they pass 16 bits.

For an entry that has wrapped already, the later replies are kept in order, as a second lap, and the loader accepts that. If two writes then share a position, each gets the reply of its own size.
If the sizes are equal and the replies differ, neither is given, and the client gets `COMMITTED`.

**Cost.** None.

**Tests.** TestTheOffsetsOfAnEntryDoNotWrap in `internal/core/machine`.
