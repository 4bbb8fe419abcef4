# A83. A connection's share of memory did not include its watches

**How it showed.** At the hard limit, a connection that watched 100 keys and left small reads unread held up to 42.6 KiB, where 41 were documented. By reading, it could also be closed as over its share.

**Who found it.** A tester, on real processes, while trying to break [A70](bug-A70-a-small-watch-was-refused.md)'s fix.

**Cause.** That fix let a small transaction hold 6,400 bytes more without asking for room, and did not add them to the share.

**Fix.** The share includes them: it is 47.25 KiB. The documents give the bound as 48 KiB, or 64 for a tagged connection with a group that waits.
To keep 41 KiB, those bytes would have to come from the room of the connection's small commands, which must never be refused. That was not tried.

**Cost.** The bound is higher, and a connection holds no less than before. With 30,000 connections at one node, it is 183 MiB higher.

**Changed tests.** None was edited. But those in `room_test.go` and `hard_limit_test.go` that use `smallShare` now allow 6,400 bytes more for each connection.

**Test.** TestASmallWatchAndUnreadRepliesFitInAConnectionsShare failed in 45 runs of 100 without the fix, and in none of 400 with it. The tester's script was not run again, since what it measures has not changed.
