# A1. A large MGET brought other clients' replies, or crashed the node

**How it showed.** A tagged connection, such as the Go client's, read over 8 MiB in one `MGET`. That read was answered.
Afterwards replies of other connections arrived on this one, those connections waited for ever, or the node panicked.
No fault was needed, and the `reader` role was enough.

**Cause.** A read whose answer does not fit in its room joins the connection's queue, and stays there while it runs again with
twice the room. If it did not fit a second time, it joined the queue again, and the list had a cycle. When the call had ended and gone
back to the pool, the queue still pointed to it. Another connection took it from the pool, and both then owned it.

**Fix.** The queue itself keeps a call from being in it twice: `push` leaves a queued call where it is, and `pop` unlinks it.
`recycle` panics on a call that is queued, so no later mistake can give one call to two connections.

**Cost.** None.

**Tests.** TestATaggedConnectionGetsNoOtherConnectionsReply and TestACallIsQueuedOnceAndNotRecycledMeanwhile in `internal/server/api`,
and TestALargeMGetOfTheGoClientHarmsNoOtherConnection in `e2e`.

**Checked** by a model that did not write the fix: its tests in `api` hang without the fix, and the given tests are unchanged but for a skip under `-short`. Over 1,000 rounds of random ordinary and tagged connections,
with the size limits scaled down, brought no reply to the wrong command, and never reached the panic in `recycle`. Some 150 ran under the race detector.
