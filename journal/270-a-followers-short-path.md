# 270. A follower's short path

## The problem

At 240,000 operations a second, the Raft library took 8.5% of the servers' time, and the code around it twice that. Four fifths of an entry's steps are at followers.
There the library takes an append, hands it back to be stored, is told that it is stored, hands over what has committed, and is told that it is applied. Each step allocates messages and reads memory that has gone cold since the last intake.

## The design

An append is *plain* if it comes from the leader of a trusted follower's own term, begins where the log ends, and changes no members. The replica stores it, raises its commit index, and queues the acknowledgement behind the sync. That reuses the append's memory.
The library is told later, of several appends as one, and only then are they applied. Until that moment its storage hides them.

It is told before any other input, which `raftNode.use` already had to announce; also when a confirmed read needs one of those entries, and at 8 KiB. So it never votes, rejects or truncates on a shorter log than the disk has. A heartbeat is such an input, which bounds the delay.

| Not built | Why |
|---|---|
| Letting the library find the entries in its storage | Its unstable log keeps the old offset, and it panics at the next append. |
| Keeping the entries outside the replica's log until then | The sync mark and the detection of old disks read that log, and must see all that was acknowledged. |
| The same for a leader | It would need a second copy of the commit rule, for about 5%. |
| No limit in bytes | At the peak, a node would apply for 9 ms at each heartbeat (computed). |

A commit that comes with a read index joins the appends that are waiting, so a follower that serves reads saves steps too. [274](274-what-rounds-cost-now.md) has the gain.

## Tests

Every seed runs it, and a planted bug that acknowledges before the sync is caught by `durable-ack`. Another, which compares only the index, was caught by nothing, and rightly: a follower that has applied an entry of this term has no others after it.

`TestARemovedNodeWithAnOldDiskServesNothingStale` failed with the new timing. It promotes a learner as soon as that is trusted, and the leader learnt so only with the next heartbeat. The learner now tells it at once. The test is unchanged.

`TestACommandInTheGeneralFormWorksEverywhere` then failed. It asks a follower, which has just passed on `committed`, about that ID's attempts in an earlier term. The follower had yet to apply the write, and said `not-applied`.
That is true of that term, but it had always given the outcome. A question now has the follower apply what it has put off. The test is unchanged.
