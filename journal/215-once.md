# 215. `ONCE`: an ID for a library's writes

go-redis, redis-py and ioredis send a command again after a lost connection, unless they are told not to. If the proxy has died, the IDs that it made are lost, and the write can run twice.
A model that killed the proxy 20 times under each library counted 32, 29 and 29 such writes. node-redis resends nothing.

## Options

| Way | Result |
|---|---|
| Tell users to turn resending off | The manual did. It is safe, but not the default, and the program then gets an error that says nothing. |
| Recognise the resend | It has the bytes of a new request, and a dead proxy recognises nothing. See [entry 214](214-a-queue-is-no-evidence.md). |
| An adapter that sends `REQ` | It must unwrap a verdict for every type of reply, inside each library's parser. Argued. |
| **`ONCE id command`, with the usual reply** | Chosen. An adapter only adds a prefix, outside the library's loop of retries. With a prototype, none ran twice in two runs of 20 kills. |

Any command may have the prefix, so an adapter needs no table of writes. redis-py adds `MULTI` and `EXEC` itself, where no adapter reaches. So an `EXEC` takes the last ID of its transaction.

## What it may say

The program never sees the ID, and an earlier copy may have committed. So `ONCE` says `NOTAPPLIED` only if the ID is void. A refusal of one copy is `COPYREFUSED`. The prototype said `UNKNOWN` there, which is promised only for a cut.

**`NOSCRIPT` was a hole.** A restarted proxy has no scripts. It would tell the resend of an `EVALSHA` that had run that it does not know the script, and the library would then send `EVAL` under a new ID.
So the server first cancels the ID. If a copy has committed, the cancellation gives its reply. The same goes for a transaction that is aborted. TestEveryCopyOfAOnceGetsTheFirstOnesReply fails without that.

## The lease

The program cannot cancel such a write, so it holds a lease like any plain one. A bound from the ID's own date would also close the short cuts that no node can see, but would refuse every write of a client whose clock is slow.

A leader already replaces a late write with its cancellation, whoever made the ID. So nothing between nodes changes, and `ONCE` works before `finalize`, at any process that knows the word.

A proxy tells its node when a lease ends, and cannot renew that. If a plain write waits there for 400 ms, the proxy tries again under another ID. It cannot for `ONCE`, so a mere queue would refuse it.

| Way | Why, or why not |
|---|---|
| Send each as a sequence of one, under the proxy's own ID | Twice the outcomes for the common case, and no `EXEC` can be a part. Argued. |
| Renew leases from the proxy | A new message, and none before `finalize`. Argued. |
| **Add twice the longest recent round, up to half the timeout** | Chosen. A late copy can then be later by as much, but only while the cluster is that slow. |

A resent `ONCE` does not count as a storm, and an election does not cancel a pipeline of them. Its client has asked for no verdict.
