# fetch-1. A replica's own snapshot takes the room of the one that it fetches

**Open, and without a marked test.** The fix of [bounds-6](bounds-6-a-slow-transfer-pinned-the-log.md) caused it.

**Found by** a model that tested that fix.

**How it shows.** A group of 72 MiB was fetched slowly onto a volume of 200 MiB, while another group was busy. The replica's own snapshot filled the volume, about once a second. In two runs of four the transfer began again, and one took 167 s, against 35 s on d0d74786. The node's log stalled once. Nothing was lost.

**Cause.** Nothing ranks the two drafts. Beginning no whole snapshot unless it fits beside the rest of the transfer is untried.

**Why the fix stays.** The old bug stalled the log in any slow transfer beside a busy group. This one also needs a group that takes over a third of its volume.

**What held.** Through 65 power cuts and 30 kills, with 52 snapshots begun during a fetch, every start succeeded, and 11,550 reads were right.
