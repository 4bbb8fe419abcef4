# A5. One large `MGET` was answered several times, and deposed leaders

**How it showed.** One reader repeated an `MGET` of 60 MiB at a node without a replica. Leaders were deposed about twice a second, every replica grew to hundreds of megabytes, and some reads were refused.

**Cause.** The origin sent its batch again after a quarter of a timeout, and the replica answered each copy. One answer was itself too much for a turn:
it grew its buffer by steps, and was then copied into a frame and into the lane's queue, each time to fresh pages.

**Fix.** The limit on replies stays at 64 MiB.

- A replica answers no copy of a batch while its reply of 64 KiB or more is in the lane, nor for a timeout after that.
- It measures a large answer first. It gives up at once if that is over the query's limit, and otherwise has a task beside the loop get the memory.
  What is left for the turn is one copy, which must be from one state.
- A reply of over 4 MiB leaves in pieces of 512 KiB, while under 2 MiB wait in the lane. So it makes no turn long, and other messages pass between its pieces.
- The origin joins the pieces beside its loop, and hands the result to the connection without a copy.

With one such reader for 6 s, the old code lost 15 leaders. Pieces alone still lost 1 to 5. With the tasks none was lost in three runs. All runs were on a very busy machine.

**Cost.** One more kind of message, in the peer protocol's version 11. A large reply that is lost is made again a timeout later than before.
The origin holds a reply twice while it joins the pieces. The one copy still makes a turn longer; it was not timed.

**Tests.** TestALargeReadIsAnsweredOnceThoughItsReplyIsSlow, TestALargeReplyLeavesInPiecesAndHoldsUpNoVerdict, TestALargeReplyThatLostAPieceIsMadeAgain, TestALargeReplyIsMadeAgainThroughARelay.
TestTheMemoryForALargeReplyIsFetchedBesideTheLoop holds the task back at each end.

**Checked** by a model that did not write the fix: its tests fail without the pieces, and without the task. With the size limits cut to a few bytes, 1,500 seeds gave no wrong answer. With them cut to 200 bytes TestSoak passed, also with the race detector.
On seven real nodes, six pipelining readers checked every byte, the age and the order of replies of up to 20 MB, through 32 kills and pauses. None was wrong, also with the race detector.
Many groups at once were too much for one turn, which is mended under [W1](W1-a-backlog-of-reads-in-one-turn.md). But 40 reads of 24 MB at once, in eight groups on five nodes that shared eight busy cores,
still deposed leaders in two runs of six. The loops stood still for about half a second in all, and the cause was not traced.
