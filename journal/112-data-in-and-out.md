# 112. Backups in pipes, and importing from Redis

**A backup to a pipe.** When a replica dies during a copy, the command cuts the file back and starts that group over at another. A pipe cannot be cut back.

| Option | |
|---|---|
| Fail the whole backup | One restart in a large cluster would cost every group's copy |
| A record that says "forget the last group" | A new format, which d6876b1's files do not have and every reader must learn |
| A temporary file | The container's image has nowhere to write, which is why a stream was wanted |
| **Hold one group in memory** | Chosen. That is about 300 MB for 20 GB in 64 groups |

**A restore from a pipe** cannot check the whole input first. It need not: nodes write nothing until all of them have everything, so damage that is found on the way still restores nothing.
Uploads now go group by group, for files too, so that there is one path. The old order, node by node, would have needed the whole stream at once. The change was not timed.

**The age of the last backup is in the cluster's map,** so every node reports it, also after a restart. A node's own memory of having served a copy would not show that the *whole* backup succeeded.
The command sends how long it took, and not its time of day. A backup needs no placement group, so if the note fails the command only warns.

**`import`** reads each key's type, value and time to live in one `MULTI`, and at most one byte more than fits, so that a value of 500 MB costs nothing.
It keeps keys that Verdict already has: a second run must not undo a sale. A time to live starts again when the key is written, so it can only be a little longer, which is the safe side for a hold.
The test uses one real Redis server. The path through a Redis Cluster's masters has no test.
