# 68. A pipeline that is written before it is read

**Problem.** redis-py and go-redis write a whole pipeline, and only then read. The protocol allowed that if the replies
stayed below 64 MiB. A review sent 100 `GET`s of 100 KiB and then 30 MB of `SET`s. The node stopped reading, the client
blocked in its write, and neither went on.

A read that does not fit its room [runs again](16-replies-of-unknown-size.md), and a large response is fetched, only when all
earlier replies have been sent. That needs the client to read. Until then no later command of the connection can end. And in five places
the connection's reader waits for commands to end:

| The reader waits for | When |
|---|---|
| the window | the node has marked the connection's requests as delayed |
| the reply to `WATCH` | at `EXEC` |
| all earlier commands | at `SCAN`, `DBSIZE`, `VERDICT` and `CLIENT TAGGED` |
| the backlog | 4 MiB of commands wait for earlier ones on their slots |
| the account | commands, and room for their replies, take 64 MiB |

The review showed the first two. Tests then showed that the other three, which are older, hung too.

**Options.**

1. *Mend each wait.* Count only running commands in the window, and take a watch's token before its reply is encoded. That cannot mend the
   other three: a `SET` must not overtake a `GET` on its slot, so the `GET` has to run. Argued.
2. *Go on reading into a buffer while the reader waits.* Then the commands of a pipeline must fit in 64 MiB as well as its replies,
   and an overloaded node no longer slows its clients. Argued.
3. *Let the oldest command take its room whenever the unsent replies are below the limit.* Then every client that is merely
   slow has 64 MiB of large values copied for it, where now it has little more than its socket holds. Tried: 68 MiB were copied for a client that read nothing,
   where a test allows 32.
4. *As 3, but only while the reader waits.* A client can be blocked in a write for long only then.

**Choice.** 4, in `conn.headMayGrow`. Whatever the reader waits for holds once no command is left. While it waits, every command
can end without the client, until the unsent replies alone reach the limit. So no wait had to change, and a new one is safe if it goes through `conn.await`.

**What it costs.** The commands behind the oldest do not count against its room, since they cannot end before it does. So a connection can hold
up to 64 MiB of commands and 64 MiB of unsent replies at once, and one reply more. When the server's 512 MiB are spent, both limits fall to the
connection's share. Large values are still read one at a time.

## A reader that waits does not show that the client is blocked

`TestAClientThatDoesNotReadCannotPileUpLargeValues` later failed now and then, with the 68 MiB of option 3: in 2 of 5 runs under the race detector on two threads.
If the first large value came back before the remaining `GET`s were parsed, each of those reserved 64 KiB. A thousand of them filled the account, and the reader waited.
So a client that had written all of its 80 kB, and was only slow to read, was treated as blocked. The backlog and `DBSIZE` had the same effect.

| Option | Why not, or why |
|---|---|
| Do not raise the guess for a value that it cannot cover, or take back a cramped read's room | The reader still waits for the backlog, for `DBSIZE`, or after more commands. Argued. |
| Ask the kernel how much input is unread | The amount at which a client blocks depends on both kernels and on any proxy. Argued. |
| **While the reader waits, take up to 256 KiB more from the socket** | Chosen. No write stays blocked unless that lookahead is full, so only then does a read run again before the earlier replies are sent. |

Unlike option 2, this puts no limit on a pipeline. The lookahead is filled only while a read waits for the client, so other connections pay nothing for it.
It is not charged to the budget, like the input buffer. A fetch does not wait for it, because a response expires and a read loses nothing by waiting.
The most that a connection can hold is otherwise the same: a client that writes enough and never reads still has 64 MiB copied for it.
