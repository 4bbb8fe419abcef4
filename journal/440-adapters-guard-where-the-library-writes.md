# 440. The adapters guard where the library writes

**The problem.** The adapters gave each call an ID, and trusted the library with the rest. Models that tested them found five ways round that, each in another option.
So we read how each library reconnects, queues and resends, and looked for the one place that all ways pass.

| Library | Its ways | The place |
|---|---|---|
| ioredis 6.2 | the offline queue; unanswered commands; `reconnectOnError`; a script after `NOSCRIPT`; autopipelines; dropping parts of pipelines and transactions; `commandTimeout` and `blockingTimeout`, which keep the command and the connection | `toWritable`, which it calls for each copy |
| redis-py 4.3 and 7.4 | `Retry`; the health check; any send on a closed connection; the pool | the packing of a name, for the ID; the two methods by which a watching pipeline sends |
| go-redis 9.24 | its loops of retries, inside the hooks; autopipelines, of which the full-duplex one is outside them. A watch's connection is never replaced. | the hooks, and the connection's `Write` |

All options below were argued from the source. Only the chosen ones were built, and none was timed.

| Question | Rejected | Chosen |
|---|---|---|
| ioredis's `multi({ pipeline: false })` | Refusing it. `call("MULTI")` in a pipeline has the same fault, and a throw there leaves replies out of step. | Follow which transaction the server has open on each socket. That covers `reconnectOnError` too. |
| A command that must not be written | Removing it from the queues, which are private, and which count a pipeline's commands. | Write `PING` or `DISCARD` in its place. |
| A command that times out after it was written | Leaving it. It may wait behind a blocked read for any time. | Reset the connection, as the other two libraries close theirs. |
| redis-py's silent reconnection | A callback on connecting. Its name differs by version, and its exception is retried. | Compare the socket, with the health check put off. |
| go-redis's full-duplex mode | Checking the client's options, since the mode can be chosen later. Failing in the hook, which runs after the command is queued. | Read the names of the commands as they are written. |

**A wrong guess.** We expected `reconnectOnError` to run a transaction's command alone. ioredis drops such a fragment itself, so that test passes without the change, as do five other ways that lose a reply.

**What no adapter sees.** A go-redis connection that was opened before `Once`, and the client of one node of a `ClusterClient`.
