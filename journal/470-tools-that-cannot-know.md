# 470. Tools that cannot know

Four tools lost data where they could not see the truth, and took the good case for granted. Each now repeats its work, or refuses.

## What a loader has stored

| Option | Why not |
|---|---|
| Save a cursor once its lines have left the pipe (`FIONREAD`) | A loader reads ahead by some kilobytes, and loses those. Only the tester's unbuffered one would pass. |
| Save at a clean stop | Ctrl-C and systemd stop the loader too. |
| Refuse pipes | It is safe, but ends a use that repeats can make safe. |
| List again, and then repeat the changes | A key would go back to older versions after the listing. |

So a pipe gets the changes since its first cursor, and then a listing. None of the tester's 600 sales was lost, against about 410.

## Which cluster is meant

Refusing as soon as two clusters answer would make every command wait for each silent address. A majority of the list is known from the first answer, since a map lists its nodes.
A list that has mostly passed to another cluster still leads there. Only `VERDICT_CLUSTER` can tell that.

## Which proxy is old

The first fix took `CLIENT SETINFO LEADERS` for the mark of b01ab46a, and passed its test. With the real binaries it refused that release too, which does not send it.
A recording of both proxies' greeting, `SCAN`, `SCANV` and `CANCEL` showed the same bytes. So no rule can refuse 1b9dac7c at level 11 and serve b01ab46a there.
At level 12, a refusal of both is better than a crash of one. A connection that has carried a command for a collection is not refused.

The rest of b01ab46a was tried at level 12, beside lists and messages. Its proxy has the list's type, and its `changes` prints such keys. Its archiver's output restores with this release.
Its `backup`, `archive --verify` and `restore` of an archive exit with 1, and name the format. Its proxy says `COMMITTED` to the `CANCEL` of a `LINSERT` that gave -1. That is true, whereas a bare -1 would tell it that the write had won.

## Whether a file is stale, or Redis full

A limit on a file's age would pass one that was saved a minute before the last sale. Only the operator knows when the writers stopped, so `--last-write` asks, and the file's own time is checked against it.
[No connection](230-an-import-that-checks-itself.md) can learn that Redis is full before it has evicted keys. So the import connects only with `--redis-has-room`. A wrong word in either flag still costs keys.
