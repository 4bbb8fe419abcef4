# seller7-2. Threads that shared the Java example took each other's replies

**Found by** a model that built a sale as a seller would.

**How it showed.** Eight threads shared one `Verdict`, as a servlet's would. They were told that 66 holds on a sold seat had won.

**Cause.** The class had one socket. Only a comment said that it was for one thread, while the guide says that threads may share Python's client.

**Fix.** Each attempt takes a connection to itself, from a stack of idle ones.

**Not chosen.** A lock would make every thread wait for a `follow` that blocks, or for a group that is down. A connection for each thread would leak with short-lived threads.

**Test.** TestThreadsThatShareTheJavaClientGetTheirOwnReplies fails without the fix.
