# 52. Commands that Verdict lacks

`MULTI` showed that an error is not enough ([journal 51](51-transactions.md)). A client sends its next commands before it reads the error, and they run under an assumption that is false.
So we asked of every command that Verdict refuses or only partly has: does it change the meaning of those after it?

| Command | What happened | Now |
|---|---|---|
| `SELECT 1` | An error, and then the writes for database 1 went to database 0. | Commands that use data are refused until `SELECT 0`. |
| `CLIENT TAGGED other` | An error, and then the writes for another cluster went to this one. | The same, until the right cluster is named. |
| `CLIENT REPLY OFF`, `SKIP` | An error, and replies went on. A client would take one hold's `OK` for another's. | An error, and the connection is closed before it executes more. |
| `HELLO` with a good option and a bad one | An error, although the name or the user had changed. | All options apply, or none. |
| `RESET` | An error. With transactions, it would have left later writes queued for ever. | As in Redis. |
| A malformed `EXEC` or `REQ id EXEC` | New. The same danger. | It ends the transaction. |
| A command in a transaction that is too large to parse | New. The rest would run without it. | It aborts the transaction. |

The first four have tests in `internal/server/api/session_test.go` that failed before the change.

For `SELECT` we weighed closing the connection. Stock clients would reconnect, send `SELECT` again and loop, with no error for the write itself. A refusal reaches the caller, and says what to do.
For `CLIENT REPLY` no reply can be trusted to reach the right caller, so only closing will do. To support it would mean writes whose outcome nobody is told.

These were left as they are. That is argued from the code, and not tested against clients.

| Command | Why it cannot mislead |
|---|---|
| `SUBSCRIBE`, `MONITOR` and their kin | One error, as from a Redis that forbids them. They change no data. |
| `WAIT` | The write before it has its own reply, and is on a majority by then. |
| `READONLY`, `READWRITE` | In Redis Cluster too, a master takes writes after either. |
| `ASKING` | It follows only `ASK`, which Verdict never sends. |
| A failed `AUTH` | Later commands run as the earlier user, or are refused, and their replies say which. |
| `HELLO` with an unknown version | Replies stay in the earlier version, whose types a client can tell by their first byte. |
| `CLIENT TRACKING ON` | Refused. A client that caches regardless has been told. |
| `SET … GET`, `EXAT`, `EXPIRE … NX`, `SCAN … TYPE` | The whole command is refused. No option of a read or a write is ignored. |

## What a review found

| Command | What happened | Now |
|---|---|---|
| A `WATCH` that is too large to parse, has no keys, or is inside `REQ` | An error, and the next `EXEC` ran unguarded. | It aborts that `EXEC`. The parser reads a command's name before it skips the rest. |
| `REQ id MULTI`, or `MULTI` with arguments | An error, and then `DECR s`, `DISCARD` decremented `s`. | An error, and the connection is closed. |
| `SET … IFNE`, `IFDEQ`, `IFDNE` in a transaction | A syntax error in the reply, and the other commands ran. Redis 8.4 has these options. | They abort it. |

A refused `MULTI` could instead have opened a transaction that is already aborted. But a client that does read the error would then put
that connection back in its pool, and its later writes would be answered `QUEUED`, which go-redis takes for success.
