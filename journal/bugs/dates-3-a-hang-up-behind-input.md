# dates-3. A late `DEL` still undid a sale, if much input followed it

**Found by** a model that tested the fix of [gateway-12](gateway-12-a-del-outlived-its-client.md). d0d74786 has it too.

**How it showed.** A client sent `CHANGES … BLOCK 3000`, a `DEL` and 400 KB of other commands, and closed. The `DEL` ran 3 s later, and undid 46 sales of 48.

**Cause.** The client's machine held the rest of the input, and the hang-up behind it. So the client seemed to be there, and the lease was renewed. Other long waits send replies, which draw a reset. A block sends none.

**Fix.** A block ends once 32 KiB wait unread behind it. An empty page is always a valid answer. The write then has its turn within its first lease, or the reset ends it.

**A wrong turn.** The first try refused such a write after the block, and compared two different clocks. Ending the block refuses nothing.

**Test.** TestABlockEndsIfItsConnectionFillsWithInput fails without the fix.
