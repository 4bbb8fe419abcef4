# G15. One malformed ID made other callers' writes `Unknown`

**How it showed.** One write had an ID that is not a UUIDv7, and its node went silent. Every write that the node held ended at once as `Unknown`.

**Cause.** One `FATE` asks about up to 1,000 writes, and a node rejects all of it for one such ID.

**Fix.** The client refuses such an ID with `ErrBadID` before it is sent, in writes, `Cancel` and `Fate`.

**Cost.** None.

**Tests.** TestABadIDLeavesNoOtherWriteUnknown.

**Checked** by a model that did not write the fix: its test fails without it.
