# A13. A write of 20 KB waited for all of a burst of large replies to other clients

**How it showed.** A model that did not write the fix of W6 found it while trying to break that, on real processes. Forty connections asked a leader with two processors for `COMMAND INFO` with 10,000 names, twice each.
Another connection's write of 20 KB then took 255 to 307 ms, and one of 100 KB as long. One of 10 bytes took 14 ms. The wait grows with the burst, and a connection that waits for a core sends no other reply meanwhile.

**Cause.** The fix of W6 ranks work by a clock plus its size, and moves the clock to the rank that it serves. Large pieces of work that come together have one rank. Once the first was served, anything new ranked behind all the rest.
Two smaller faults added to it. A large reply is sent in pieces of 64 KiB, each of which passed for little work. And `COMMAND INFO` encoded its whole reply, to measure it, before it took a core for that size.

**Fix.** Half of the bytes still go by rank, so nobody starves. The other half goes to the smallest work, and there a piece counts as its whole reply. `COMMAND INFO` measures each command once.
In four runs the write of 20 KB then took 36 ms at most, and that of 100 KB 71 ms.

**Cost.** While smaller work keeps coming, large work can wait twice as long as before. Throughput was not measured.

**What it leaves.** With 400 such connections the node is at its hard limit on memory. A write of over 16 KiB then waits for room, for up to 7.5 s (A2). That is [A42](A42-a-large-write-waits-for-room.md).

**Tests.** TestLittleWorkDoesNotWaitForAllOfABurstThatHasBegun fails without the fix. TestThePiecesOfALargeReplyDoNotPassForLittleWork, TestMuchWorkGetsACoreThoughLittleWorkNeverEnds. The change to `COMMAND INFO` has no test of its own.
TestALeaderIsNotDeposedForMakingManyLargeReplies still passes.

**Tested** by a model that did not write the fix: forty connections asked a real leader with two processors for `COMMAND INFO` with 10,000 names, or for 24 MB by `MGET`. In six bursts, another connection's write of 20 KB took 48 ms at most, and one of 100 KB 52 ms. The code was not read.
