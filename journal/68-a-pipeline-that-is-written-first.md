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
