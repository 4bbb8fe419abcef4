# gateway-12. A plain `DEL` ran 2.4 s after its client had gone

**Found by** a model that tested the clients and the proxy of d0d74786.

**How it showed.** A client sent a slow read, 50 ms later `DEL seat`, and closed. The seat was sold 600 ms later, and the old `DEL` then freed it, in 18 of 18 tries, at nodes and at the proxy.

**Cause.** `arrival.Conn.Read` asked once whether input had come while the reader was busy, and forgot the answer at any return. The reader's deadline of 1 s had passed during the wait.
So the first read failed, the second dated the input as new, and a lease that young is not checked against its client.
The same mistake had a second form: a read that failed *before* the wait, as the lookahead's does, left the reader counted as waiting for input.

**Fix.** The question is asked whenever the reader returns to its socket, and only bytes clear the answer.

Ending a block at a hang-up ([reports-3](reports-3-readers-that-had-gone.md)) first broke the tester's script: its second `DEL` no longer found the seat, since the old one now had its turn at once, within its lease.
A plain write is now late if its connection has blocked, and its input is known to have ended.

**Cost.** A client that closes its half right after `CHANGES $ BLOCK` and a plain write has that write refused.

**Tests.** TestAReadThatFailsGivesInputNoNewDate, TestAHangUpEndsABlockAndTheWriteBehindIt, TestAWriteBehindAReadOfADeadGroupDoesNotOutliveItsClient.
