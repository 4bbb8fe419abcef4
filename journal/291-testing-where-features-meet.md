# 291. Testing where the new features meet

A model that had written none of it tested ec79676d: collections, `ONCE`, the adapters, the archive, the import and the upgrade.
All processes shared two cores, so the load was light and no speed was judged. Disks were in memory.

## Found

Two more ways to a false `EXECABORT`, though the first copy had committed: the copy meets a node that is stopping or starting, or a pooled connection whose `WATCH` has failed.
They are [bug resend-3](bugs/resend-3-two-more-false-execaborts.md). Both came from reading, and were then staged on real processes. **The random runs below met neither.**
They and [resend-1](bugs/resend-1-a-false-execabort.md) have one shape: `EXEC` does not know the slot, so it cannot cancel the ID, and still says that no copy has run.

## The promises, and the record

| Promise | Check |
|---|---|
| Collections reply as Redis does, and reads see every acknowledged write. | Six clients each owned a tag, and held each reply against Valkey's. They used `MULTI`, `WATCH`, scripts, `RENAME`, `COPY` and times to live, at nodes and proxies. |
| A write with `ONCE` or `REQ` runs at most once, and each copy gets its reply. | A write in doubt was resent or cancelled, and old ones were resent at random. |
| After `NOTAPPLIED` or `OOM`, no copy runs. | Valkey did not get the write, and it was sent again under its ID. |
| A backup or a cut has every write acknowledged before it, and none sent after it. | Each restore, to 1, 3, 8 or 13 groups, had to equal one of Valkey's states in that span. Two archivers ran. |
| An adapter's call takes effect once. | Counters through redis-py 4.3 and 7.4, ioredis and go-redis, alone and in pipelines, transactions and scripts |

Five nodes were killed, alone, in pairs and all at once. They were also frozen, or lost their disks. Proxies and archivers were killed, and archivers frozen.

| Run | Faults | Writes | Reads | Old writes resent | Adapters' calls | Restores | Wrong |
|---|--:|--:|--:|--:|--:|--:|--:|
| Plain | 36 | 9,895 | 3,671 | 863 | 30,909 | 7 | 0 |
| At the memory limit, with 3,240 `OOM`s | 30 | 10,206 | 4,966 | 1,159 | | 7 | 0 |
| From 1b9dac7c, one node at a time, with a step back and a kill at `finalize` | 20 | 12,943 | 4,670 | 1,153 | | 5 | 0 |
| With the fix, and graceful stops | 33 | 10,254 | 3,777 | 907 | 30,008 | 7 | 0 |
| The same faults at 30989f98, without the fix | 35 | 10,281 | 3,706 | 883 | 28,322 | 7 | 0 |

The check failed, as it must, when a client resent under new IDs, and when the spans were a second late. The adapters' check was not tried so.

| Also tried, once each | Result |
|---|---|
| 36,452 pipelined commands on sorted sets through 23 kills, with infinite scores, and names that share up to 1,100 bytes | As Valkey. A first run differed at a negative offset of `LIMIT`: Valkey 9 can give members, and Verdict none, as Redis 7.2 is meant to. That offset was then left out. |
| Eight collections of 60,000 members, some expiring or just deleted, restored to fewer groups | Whole, with the time that they had left. New ones did not meet their rows. A `ZSCAN` through 42 kills missed nothing. |
| 30 commands at the memory limit | Removals and changes of no greater size ran. `RENAME` of a hash got `OOM`. |
| An archiver whose writes failed for seconds; a restore beside its cluster, and into too little memory | It caught up, and both restores were refused. |
| Imports of 60,000 keys while nodes died, over a hash and a sorted set, after a killed import | They exited with 0 only when the stores agreed, and the archive had every key. |
| `chaos --archive`, 211,266 operations | Passed. Its load has no collections. |
| `chaos --upgrade-from`, 397,630 operations | No violation, but it exited with 1: so short a run drew no change of members. |

**Not tried:** TLS, a bucket, wrong clocks, a power cut, and a heavy load.

## Read

| Change | Finding |
|---|---|
| 3a787e98, the gift to a new leader | No wrong answer can follow. But each group adds its own gift to the node's one window, so a client with many groups may send many times `flow.Trust`, which is meant for all clients together. A planned handover gets it too. |
| Its test | It dropped the limit on `lastVerdict`, but `lastSettled` counts only writes that were still open when the client heard of the election. Both have the limit again. |
| 1074fb2a, the longer gaps | One writer at a time holds, also with TLS. `CANCEL` does not pass the gap as `FATE` does, and no test shows that anything passes it. |
| 96e50b37 | Right for its case. Reading on from it gave the two finds. |
| e0dabd84, the reference log | As strict. An ID that it now notes would fail `at-most-once` if it committed later. |
| c543d687, FuzzWrite | It skips more inputs, but only ones that a node refuses at every level. |
| 61fd1279 | Stricter. |
| c8cc15af | Weaker under the race detector, as was known. |

The new switches that are off by default now say what they gain, why they are off, and when to give them. None of them concerns speed.
