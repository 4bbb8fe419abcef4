# 230. An import that checks itself

`import` exited with 0 [while sold seats were free](bugs/reports7-3-an-import-left-sold-seats-free.md), in three ways. Its status said only that its own writes had been answered.

## One rule: the stores agree, and Redis stood still

| Option | |
|---|---|
| A check for each case: `SET … NX GET`, and Verdict's size before | It adds no pass, but sees no time to live, and cannot name a surplus key. A fourth case would pass again. |
| A sum of hashes over each store | One pass each. But one key that expires between them spoils it, so does a key that `SCAN` gives twice, and it names no key. |
| Keep the copied names in memory | Gigabytes for 50 million keys |
| **Look up each store's keys in the other** | Chosen. It holds one page, names each key, and trusts nothing that the copy did. |

Only the last was built. **Expiry needs no case of its own:** an absent key counts as one that has expired just now, and two ends agree if they are close. Verdict's may be 10 s later, since a time to live starts again when its write commits.
A first draft used `--timeout` for that. With `--timeout 1h`, every released hold would then have agreed.

A comparison takes time, so it misses a write to a key that it has passed. The import therefore also demands that Redis has executed no write:

| Evidence | |
|---|---|
| The offset of replication | Expiry moves it, and it stands still without a replica. |
| `rdb_changes_since_last_save` | Each save sets it back. |
| **The calls of commands that `COMMAND` flags as writes** | Chosen. It counts those in scripts, and no expiry. The test shows both, on Redis 7.0 and Valkey 9.1. |

It is judged last, so a rehearsal beside a running sale still copies everything, and needs no flag. It also counts a write to another database, or one that changed nothing. Such users take the file.
A writer that is silent throughout the import cannot be seen.

`--replace` does not delete surplus keys, since users may have merged two sources with it. Other databases are refused before anything is copied, unless the user names one: Verdict has no place for them to agree with.

**Cost.** One node, Redis and the import on two cores of a busy machine, with values of 100 bytes, in turn:

| Keys | Before | Now | With `--rdb` | The import's memory, before and now |
|---|--:|--:|--:|--:|
| 100,000 | 5.4, 4.9, 5.5 s | 9.2, 7.2, 7.3 s | 9.5, 6.8, 7.6 s | 28 and 31 MB |
| 1,000,000 (one run) | 40 s | 68 s | 77 s | 30 and 33 MB |

The server that loaded the larger file took 195 MB. The steps still go one page at a time; overlapping them was not tried.

## A file, and no connection

Any connection makes a Redis at its limit evict, before it has answered anything. A model that tested the ways copied a server with 4 KiB free:

| Way | Keys evicted of 3,000: Redis 7.0, Valkey 9 |
|---|--:|
| `import` by URL | 52, 34 |
| As a new replica (`SYNC`) | 39, 40 |
| Reading a replica that exists | 0, 0 |
| The file of a clean stop | 0, 0 |

A replica stays refused, since nothing there shows that it has every write. The file is read by the user's own server, which knows every version of its format, and the rest is the same code.
An import by URL cannot know before it connects. It then refuses, says that it may have cost keys, and advises the file. It used to advise `CONFIG SET`, whose own connection evicts.

- **A server starts empty if its file is absent,** and with `--surplus delete` that would empty Verdict. So the file is checked first. The test gives both servers five damaged files, and each exits.
- **The base of an append-only file is a valid RDB file** without the later writes. It is refused by its name. A stale `dump.rdb` cannot be told from a current one, so the import prints its age.
- **Nothing may stay behind.** A deferred call does not survive SIGKILL or SIGHUP. `Pdeathsig` is only on Linux, removes no folder, and misses the child of a wrapper script. So a one-line shell waits for the end of a pipe, and then removes the folder and kills its process group.

## TLS and passwords

Redis demands a client's certificate by default, and there was no flag for one (reports7-7). Every failure to connect advised running the import again. Each now names its cause.
Spaces round a password in a file are dropped, as in Verdict's own secrets.

## Tests that changed

- TestAnImportMakesARedisAtItsVeryLimitEvictNothing was marked, and demanded what no connection can give. It now demands that `--rdb` evicts nothing there, and that an import by URL fails and says what it has done.
- TestAnImportWaitsForRoomForItsOutcomes gives `--surplus keep`, since it puts a filler into Verdict first.
- TestImportFromARedisCluster and the helper `scanRedis` open their source in the new way. The former also checks a surplus key.
