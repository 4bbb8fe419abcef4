# suspect-7. A write passed an earlier one whose ID was ahead

**Found by** a model that tried suspected losses on real processes.

**How it showed.** `SET held`, dated 62 s ahead, was refused, and `SET sold` ran. Resent seconds later, both said `OK`, and left `held`.

**Cause.** An ID that is ahead cannot be cancelled, and was dropped from the connection's open ones.

**Fix.** The connection ends at its next write to that group, which is refused. To keep cancelling such IDs was rejected: each write of a client with a fast clock would repeat all earlier ones.
The find's other half, a resent read that sees a later write, has no fix at a server. The read may be answered before that write has arrived.

The find's script now gets `OK` and `NOTAPPLIED cancelled`, and `held`, which agree. It expected `sold` whatever the replies.

**Cost.** A client whose clock is too fast loses connections, besides its `IDAHEAD`s.

**Test.** TestAConnectionEndsRatherThanWriteBehindAnIDThatIsAhead.
