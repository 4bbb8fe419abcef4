# L4. A cluster that was founded with one replica serves from an old copy of its disk

Open, and outside [the fault model](../../docs/fault-model.md#outside-the-model).

**How it showed.** The only replica is started from an old copy of its folder. It leads at once, without the writes that it has acknowledged since.

**Cause.** A group that was founded so small may go on with all its voters, and that is this one.

**Why it cannot be mended.** The later writes exist nowhere else, so no rule can keep them. Nor can the node notice: the copy is exactly the disk that it would have had after a crash at that moment.
Another node or a client may remember a later position, but need not be there to say so. The node could only refuse after every restart, until an operator vouches for its disk.
That breaks the promise that a group whose voters are all back serves again, for every restart of a single node, and still saves no write. A group that was *reduced* to one voter does wait like that, since its owner chose more.

**Could the copy be noticed?** One that was made file by file could, by its inode numbers or birth times; a snapshot that is rolled back could not. See [L2](L2-an-empty-node-beside-an-old-copy.md).
But a folder that has been moved to another machine looks the same, and this node has no peer to say which it is. It would have to refuse after every move, until an operator vouched for it.
That would warn of some old copies, and save no write. It was not built.

**What to do.** Found a cluster with three replicas or five. To go back on purpose, use `backup` and `restore`, which deny no lost write.

**Tests.** TestTheOnlyReplicaServesNothingFromAnOldCopy is expected to fail.

**Checked** by a model that did not write the argument: it holds, and the test fails because the only replica leads without a committed entry.

**Ended:** it is no bug but [a limit](../../docs/fault-model.md#limits). See [journal 84](../84-one-rule-for-empty-folders.md).
