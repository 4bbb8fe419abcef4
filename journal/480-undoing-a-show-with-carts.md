# Undoing a show with carts

**Problem.** `load` decided key by key: it wrote what the cluster lacked, and kept the rest. But a part of a cart is a mark, a note, and seats and pools,
and they are true only together. A model that tested the operator's tools got three wrong answers from that, one of them an oversale (`bugs/ops9-3.md`).

**Rule.** A part comes all from the file or all from the cluster. One from the file is exactly what a loss of writes leaves, so `repair-carts` needs no change.
`bulk/undo.go` reads each part before anything is written, and its `source` has the cases. Marks are deleted last, and written last.

| Option | Why not |
|---|---|
| Have `delete` remove the notes | A note is what tells the seller's deletion from a loss. Every removed show would fail every repair for a week. |
| Have the repair refuse a second refund | It cannot tell a pool that has had the refund from a restored one. Only the load knows which it wrote. |
| Refuse a load into a tag that has any key | To bring back one key, the operator would have to give up every sale since the backup. |
| Rewrite the marks in place | A resumed load cannot tell the pools that it has restored from those that it has kept. A deleted mark says that for it, with no list in the bookmark. |
| A header line with the tags | Programs that read the extract take every line for a key. |

A wrong first guess was to take the tags from the file's keys. A section in which no seat was held at the backup has no key in it, and its later sales would still have answered `sold`. So each line has the patterns, as `restores`.

Reading found two more cases. A mark that was kept beside a restored pool was older than that, so its refund gave no units back. And the extract put pools first, but the writes of one window have no order.

**Cost.** A load of an extract scans the cluster's keys once, makes three reads for each part and one for each item, and keeps the parts in memory. An extract's lines have one more member.
The load refuses if a changed cart has lost only some of its items. A resumed load names every cart whose mark differs from the file's, though some may be whole.

**Not covered.** If a pool was deleted and made anew after a sale, a mark that the load writes is newer than it, and a later refund of that cart goes to the new pool. An extract has no versions. [Journal 490](490-a-cart-names-its-pools.md) has since mended that.
