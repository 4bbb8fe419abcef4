# One level for every format

**The problem.** d6876b1 numbered four formats apart: the log (7), a snapshot's frame (2), its data (4) and the peer protocol (13).
Both ends of a connection had to have the same number, and messages had positional fields and no length. So one new field stopped the whole cluster for an upgrade.
Behind those checks `kv` guessed: an unknown operation deleted the key, and an unknown kind of write was `committed` with no effect. TestAnUnknownWriteStopsTheReplica shows both at d6876b1.

| Option | Why, or why not |
|---|---|
| Keep four numbers, and negotiate each | Entries are replicated, so what two peers agree on says nothing of a third. |
| Protocol Buffers between nodes | It lets fields come and go, but does nothing for entries and files. It would replace a codec of 150 lines on the hottest path. Not measured. |
| **One level in the map, and a length on each message** | Chosen. Pebble and CockroachDB do the same. |

**Now.** `cluster.Level` begins at 8, above every number that a file has had, so each file carries the level in its old version field, and d6876b1 refuses it as too new.
A map without a level is at 8: d6876b1 cannot talk to this release, so no older node can be serving. The preamble names the caller's range of levels, and one shared level is enough.
Its version byte is 14 for good. Sending 8 there would make d6876b1 advise upgrading the wrong node.

**The length** costs one byte for a message under 128 bytes, and four for a longer one. It is known only after the message is encoded.
A fixed four bytes would add about a sixth to a heartbeat, and a least varint would move every large entry a second time. So a short message is moved, and a long one's varint is padded. That was argued, not timed.

**Going back to 2cad112** is no longer supported, so M121 and its test, TestPositionsRiseInARestoreByTheOldRelease, are gone. They described that release's rates, and none of this code.

**Moves of code** are checked with `go test ./internal/lab/sim -run TestDigest -digest 300 -v`, which hashes every frame and answer with its time.
It gave the same digest before and after `machine`, `origin`, `reply`, `catchup` and `syntax` were cut out.
