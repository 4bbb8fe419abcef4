# 295. One tag for a program

Fifteen of 24 public programs with scripts use no tags, so they get `CROSSSLOT`. `verdict proxy --tag shop` stores their key `k` as `{shop}k`.
Adding the prefix to arguments is easy. The hard parts are scripts, which build keys and return `KEYS`, and the replies that name keys.

| Option | Verdict |
|---|---|
| A second proxy in front, which rewrites RESP | It would hide arrivals and hang-ups, on which the promise about late writes rests. Not built. |
| Wrap each script's source in Lua | Digests, line numbers and the limits would change, and Lua would need a table of where keys are. Not built. |
| Strip the prefix when a reply is worded | A transaction's reply does not say which command gave each part, and nothing tells a script's keys from its data. Not built. |
| **Twins in the core** | Chosen. The six commands that show names have a second number, under which they hide the prefix of their first key. A script's twin adds it to each call. |

A twin takes the same words, so blocking, resends and a node's checks of encoded commands needed no change. A script gets the prefix itself as a first key, since it may declare none.
Errors have no twins, so the text of `NOGROUP` shows the stored name.

**The proxy lists what it allows,** so a later command is refused until it is known to stay inside the tag. A tag has no `}`, so no prefix begins with another.

**`FLUSHDB`, `KEYS` and `DBSIZE` are several calls, made by the connection's reader.** A goroutine of their own could go on deleting after the client had given up and written anew.
One atomic flush would need the leader's forecast to list a tag, and would stall the shard. So a flush can end half done, and has a code of its own for that, `UNFINISHED`.
Of 413,000 keys, `DBSIZE` took 0.43 s and `FLUSHDB` 2.4 s. We expected `--timeout` to end it, but a queue that is served is not charged to that.
A flush also went on for the 400 ms of its lease after a hang-up, so it now looks for its client before each page. The tag costs nothing that [the rates](../results/collections.md) can show.

## Checks

Random commands on keys of ten different tags get the replies of one Valkey, also in transactions and scripts. That found that a mistake in `XREAD`'s options aborted a transaction, where Redis queues it.
The simulator sends some of its scripts as twins; it does not run the proxy's part. redis-semaphore, rate-limiter-flexible and rueidis check every answer while the leader is killed twice.
