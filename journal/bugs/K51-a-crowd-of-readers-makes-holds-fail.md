# K51. A crowd of the feed's readers makes holds fail

**Open, and no test shows it.** TestACrowdFollowsTheFeed measures it on request, with `-follow-for`, and asserts nothing.

**Found by** a model that listed the failures which the journal and the documents already showed.

**How it showed.** With 1,000 readers of 20,000 seats on four busy cores, up to 14,851 of 200,000 holds were not committed. On 32 quiet cores, all were. See [journal 144](../144-the-feeds-share.md).

**Cause.** Not separated from the readers' own use of those cores. `SCANV` pays nothing from the feed's share of the processors.

**Not mended,** and nothing further was tried.
