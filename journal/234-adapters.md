# 234. Adapters for three libraries

At their defaults, go-redis, redis-py and ioredis resend a write whose connection is lost. With a proxy that was killed 20 times, 32, 29 and 29 writes ran twice.
[`ONCE`](215-once.md) is the server's half of the remedy. This is the other: one line that puts the same ID before every copy of a call.

## Where the ID goes

| Library | Place | Why there |
|---|---|---|
| go-redis | A hook, which wraps the command and changes only its `Args` | Hooks run outside the retries. `Once` takes a `*redis.Client`, so a cluster client does not compile. |
| redis-py | A `str` for the command's name, whose encoding has the prefix | The library picks the reply's parser by the text, and splits the encoding at spaces. The same serves asyncio. |
| ioredis | The bytes that the command's own `toWritable` returns | A resend calls it again on the same object. |

Every command gets the prefix. A list of writes would miss those of later releases, and a list of reads would have to be kept in three languages.
In Python and Node the ID is made at the first sending, since a pipeline or an offline queue may hold the command for long.

Cluster clients are refused. They route by a command's words, and resend from outside a node's client. Any node serves any key, so they would only save a hop.

## What a prefix alone got wrong

The prototypes were 15 to 46 lines, and were tried on `INCR` alone. Reading the libraries showed these holes.

- **ioredis's scripts.** A script's command turns itself from `EVALSHA` into `EVAL` in `toWritable`, for each new socket. The prototype called that on a copy with another name. The adapter now edits the result.
- **ioredis's watches.** It sends a transaction on a new connection, without the watch. The adapter sends `DISCARD` in place of that `EXEC`. The caller gets null if no copy was sent before, and otherwise `UNKNOWN id`.
- **redis-py's watches.** A lost `EXEC` raises `WatchError`, and `transaction()` then runs the function again, under new IDs. That is now `UNKNOWN id`.
  A true conflict is known by its message, not by the lack of a cause. If a release rewords it, conflicts become `UNKNOWN`, and nothing runs twice.
- **A script in redis-py's transaction.** A new proxy says `NOSCRIPT` as it queues the copy, and `EXEC` then gives the first copy's result. The library calls that a wrong number of items. It is now `COMMITTED`. Trying `ONCE` on raw connections showed this one.
- **Methods set on the instance** make a cycle, so a dropped pipeline would keep its connection until a collection. The adapter changes the instance's class.

A lost `EXEC` after a watch could be settled inside the adapter, by `CANCEL`. That needs the key and a second loop of retries in each language, so it is left to the caller.
ioredis's `multi({ pipeline: false })` stays unsafe, as with any Redis: after a lost connection its further commands run outside the transaction.

## Cost

Microseconds for an `INCR` through the proxy, in three runs, without and with the adapter in turn. Three nodes, the proxy and the client shared three cores of a busy machine, with data in memory.

| | Client's processor, bare | Adapted | Elapsed, bare | Adapted |
|---|--:|--:|--:|--:|
| go-redis, one at a time | 74–79 | 75–82 | 672–724 | 573–739 |
| ioredis | 114–172 | 126–154 | 756–904 | 714–901 |
| redis-py 7.4 | 152–166 | 194–201 | 752–817 | 820–882 |
| go-redis, pipelines of 2,000 | 1.0 | 1.8–2.0 | 8–10 | 9–10 |
| ioredis | 5.9–6.7 | 12.1–12.6 | 11–12 | 15–17 |
| redis-py 7.4 | 7.8–8.5 | 15.0–15.7 | 16–19 | 24–27 |

So a pipeline costs the client twice the processor time, and takes 40 to 50% longer in Python and Node. Making the ID is probably most of that; it was not profiled.

## Tests

TestWithAnAdapterNoWriteRunsTwice kills the proxy in every call, after the write has committed and before the library has the reply. Kills at random times would need seconds for each case that they hit.
Six kinds of call, in six libraries and versions, make 36 kills, and each counter ends at 1. Without the adapter, the same programs leave 2 after a single command and after a script.

TestTheGuidesWatchForRedisPyTellsALostExecFromAConflict now runs the guide's recipe behind the adapter, with the library's defaults. It demands the same three answers, and one `EXEC`.

TestLibrariesLoadAMillionKeysThroughTheProxy and its twin over TLS have four libraries load at once, without adapters, in pipelines of 50,000. They took 47 and 39 s on those three cores, with no error.
