# 299. A review of streams, sets, imports and tags

A model that wrote none of [entries 288](288-streams.md) to [295](295-one-tag-for-a-program.md) read their code, and tried it on real processes beside Valkey 9.1. All shared two cores of a busy machine.

## Mended

| Finding | Fix |
|---|---|
| **An import dropped the times to live of a hash's fields, and exited with 0.** | It names that key. [Details](bugs/review-299-an-import-made-expiring-fields-last.md) |
| A member within a few hundred bytes of 1 MiB ended every import, since the import's estimate of its size was too low. | Verdict's own refusal now makes the key `not copied`, and the import goes on. |
| A union of 240,000 members held its group for 230 to 625 ms, only to be refused. The meter counted reading, and not the index and the sort. | A member of a result counts as five reads, and a result that is to be stored fails at its 20,001st. The same commands now take 8 to 62 ms; two runs each. The price: a result has under 50,000 members. |
| `XAUTOCLAIM` with a large `COUNT` always failed if 45,000 pending entries were not idle yet. | It looks at 16,384 at most, and gives its cursor. |
| The Go client could not send `XGROUP` or `XREADGROUP`. | `Command.Words`. Letting `Raw`'s name hold the first words was rejected: a consumer's name with a space would have become two. |

## What held

| Trial | Result |
|---|---|
| Three runs of 35 to 50 s, at nodes and through proxies with a tag, with 47 faults: leaders killed, frozen or cut off, and proxies killed or frozen. The last came after the fixes. | Each of 16,626 entries was added once, and came once and in order to two followers. Each went to one worker with `ONCE` and `NOACK`, and was pending for the plain worker that got it. `SPOP` lost and doubled none of 33,230 members. 508 flushes left nothing, and took no later write. No fault made one fail, so `UNFINISHED` was not seen here. |
| The adapters for redis-py 7.4 and ioredis under a tag, with 336 replies dropped | `XADD`, blocking `XREADGROUP`, `SPOP` and `SETBIT` each ran once. |
| A shortage of outcomes | 755 refusals, and then every entry and member came once. |
| A reader's role; a secret revoked during four kinds of wait | Writes were refused, and nothing was delivered afterwards. |
| One new node beside two of 1b9dac7c | New commands and a tag's scripts were refused, in every form. A proxy's error does not name `finalize`. |
| Restores from the archive, also to other groups, and from a backup | The same streams, pending entries, sets and bits. New IDs came after the lost ones. |
| 1.2 million random commands under a tag, half of them in scripts | No crash, and no key outside the tag. `SLOWLOG` and an error of `SEATSLEFT` show the proxy's own tag, as `NOGROUP` does. |
| An import killed within a key, and run again, with and without `--replace` | No part under a real name, and no draft left. If the source has since lost the key, its draft is reported as surplus. |

Bits and `struct` were read, and got little beyond those trials.

## Left open

- A blocking `XREADGROUP` that is sent again waits before it gives the first reply, since its probe sees no new entry. The probe would have to ask for the ID's outcome too.
- `SPOP` of 19,000 members, or of all of 221,000, made other writes wait for 230 to 300 ms, with three replicas on the two cores. No leader was replaced.
- A read of pending entries gives at least one for each stream, so five streams with entries of 1 MB pass the limit on a reply.

## The tests that had changed

| Test | Verdict |
|---|---|
| `TestImportFromRedis`, `rueidisClient`, and `NOGROUP` in `TestCollectionsFollowTheirModelWhileLeadersDie` | As strict or stricter. |
| Shortages in `TestCollectionsAreForecastAndSaved` | The demand is the same. But it never drew `SPOP` or `XADD *`, whose forecast is the hardest. Four new seeds do. With `-short` it plays four seeds of twelve, which is more writes than its eight had. |
| The families' shares | **Looser:** hashes and sorted sets had fallen from a half of the commands to a fifth. Both comparisons with Valkey, both tests of the forecast and the test with dying leaders now draw in proportion to the number of types. |
| The simulator's share, and its scripts with a tag | **Still a fifth,** and some of its scripts have a tag in place of none. With 2.5 times the commands, 40 seeds passed, but took 10.0 s of processor time against 4.8. That would add 400 s to CI, so it was not kept. |

`TestAFlushStopsOnceItsClientHasLeft` is new, and fails without that fix. The first version of the import's new test failed by chance: it demanded that the comparison finds the field, where the copy may. It now demands the key and the reason.
