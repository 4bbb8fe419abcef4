# L4. A cluster that was founded with one replica serves from an old copy of its disk

Open, and outside [the fault model](../docs/fault-model.md#outside-the-model).

**How it showed.** The only replica is started from an old copy of its folder. It leads at once, without the writes that it has acknowledged since.

**Cause.** A group that was founded so small may go on with all its voters, and that is this one.

**Why it cannot be mended.** The later writes exist nowhere else, so no rule can keep them. Nor can the node notice: the copy is exactly the disk that it would have had after a crash at that moment.
Another node or a client may remember a later position, but need not be there to say so. The node could only refuse after every restart, until an operator vouches for its disk.
That breaks the promise that a group whose voters are all back serves again, for every restart of a single node, and still saves no write. A group that was *reduced* to one voter does wait like that, since its owner chose more.

**What to do.** Found a cluster with three replicas or five. To go back on purpose, use `backup` and `restore`, which deny no lost write.

**Tests.** TestTheOnlyReplicaServesNothingFromAnOldCopy is expected to fail.

**Checked** by someone who did not write the argument: it holds, and the test fails because the only replica leads without a committed entry.
