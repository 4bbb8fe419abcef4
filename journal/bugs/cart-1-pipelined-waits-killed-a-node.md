# cart-1. Pipelined `CART WAIT`s killed a node or a proxy

**How it showed.** Eight connections each pipelined 3,000 waits for a sold cart of 200 tags. A node of 512 MiB reached 1,290 MiB, and died under a limit of 1 GiB. A proxy passed 2,500 MiB.

**Who found it.** A model that tested selling, on real processes.

**Cause.** A wait was charged 8 KiB, whatever its cart. It then copied the record, and sent a read for each tag past its connection's pipeline. For a closed cart it could also fetch each part's note, which is as large as the record.

**Fix.** A wait first reads the record's size. A cart of up to 1 KiB and eight parts fits in what the connection is charged. A look at any other takes one of 16 turns of its connection and one of 64 of the server, and keeps nothing afterwards. It reads the marks only once the record is closed, so waits for a part's dead group hold no turn. Notes are no longer fetched.

**What failed.** The first version learnt that a cart is large from a read with little room. A proxy fetches the value all the same. That version also sent a kind of query that the proxy cannot split, so every answer there was `pending`. Only the script showed that.

**Siblings.** The other reads that pass the pipeline were checked by reading. `CHANGES` reserves its page. The readers of the feed for blocking commands and for subscriptions have one page open for each group.

**Cost.** One more read for each wait. A wait for a large cart says `sold` one write later than before.

**Tests.** TestWaitsForLargeCartsHaveFewReadsOpen had 24,000 reads open without the fix. In the model's script the node now stays at 150 MiB and the proxy at 422 MiB, and all 64,000 answers are `sold`.
