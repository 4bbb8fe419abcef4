# N9. Entries were sent again while they still waited in the lane

**How it showed.** A model that did not write the change found it in the simulator, while trying to break [N6](N6-a-leader-deposed-for-its-backlog.md)'s fix.
Writes came about as fast as the lanes carried them, and one follower was sent 2.4 MB for 1 MB of entries. Its node's answers waited behind the copies, for over ten seconds after the load had ended. No answer was wrong.

**Cause.** A follower whose lane holds a timeout's worth of entries counts as behind. The leader then withholds entries, and tells Raft to forget what it has sent.
With the next acknowledgement the follower no longer counted as behind, and Raft sent again all that was not acknowledged. That lengthened the queue, and so it happened again.

**Fix.** The leader remembers how far it had sent when it began to withhold. While the lane has a backlog, it cuts all that it has sent from the front of an append.
What is left is an ordinary append for a later index. If the entries were lost after all, the follower rejects it, and the leader then forgets what it had sent.

**Cost.** In that last case the follower gets its entries a round trip later, or after the next heartbeat. A system call for each append that would repeat such entries. No format changed.

**Test.** TestEntriesInALaneAreNotSentAgainToAFollowerThatWasBehind fails without the fix. It was not run on real processes. A follower may still fetch from a peer entries that are on their way to it.

**Tested** by a model that did not write the fix: on real processes, writes of 100 to 400 kB came about as fast as lanes of 8 Mbit/s carried them, and all committed. The copies did not show with the fix or without it, unless the leader changed, so this does not confirm the fix.
After three elections a write at a follower still waited 15 s. The code was read for lost, refused and overtaken appends, and no way was found to leave a follower without its entries.
