# Known failures that stay as limits

**Found by** a model that listed the failures which the journal and the documents already showed. [The fault model](../../docs/fault-model.md#limits) or [the guarantees](../../docs/guarantees.md#when-no-verdict-can-come-in-time) state each. None has been mended since d0d74786.

| | What happens | Why it stays |
|---|---|---|
| K2 | Two old copies lose a write, if its third holder stays down beyond the grace period. | No node can recognise the copies, as in [K1](K1-three-moved-folders-served-at-once.md). The two histories that can follow are [now noticed](consensus-1-two-histories-unnoticed.md). |
| K3 | A cluster with one replica serves from an old copy. | [L4](L4-one-replica-on-an-old-copy.md) |
| K4 | A majority that was named as gone, but is only cut off, serves on. | [M80](M80-a-recovery-at-a-node-that-is-cut-off.md). Old replicas that restart [now ask first](orders-1-old-replicas-outran-the-news.md). |
| K5, K14 | A disk lies, a machine is resumed from a snapshot, a monotonic clock runs fast, and the like. | They are outside the model: see [the defaults](defaults-what-was-unsafe.md#kept-for-want-of-a-safer-default). A daemon's slewing has [since been mended](K14-a-time-daemon-ended-holds-early.md). |
| K10 | After a loss and fast clocks, a lost write without `SINCE` can run again. | [S120](S120-a-lost-write-of-a-fast-site.md) |
| K11 | One ID is used in two groups, or is resent with `FAILFAST`. | [E9](E9-an-id-is-known-to-one-group.md) and [E3](E3-a-caller-that-vouches-wrongly.md). [Journal 210](../210-the-contradictions.md) has a design for the first, which was not built. |
| K33 | Verdicts wait for the grace period, if a voter is lost in a cold election and others restart. | [P2](P2-a-voter-lost-in-a-cold-election.md) |
