# guards-11. Strangers who never logged in crashed a small node

**Found by** a model that tested the guards.

**How it showed.** 8,000 connections, each with 23 KB of an unfinished TLS handshake, ended a node with 512 MiB.

**Cause.** The number of guests followed from the limit on open files alone. Each takes about 70 KB, which no budget counted. The proxy did not look at its memory at all.

**Fix.** The guests of all three ports share a sixteenth of the process's memory (`Shares.Within`): six eighths for clients, and one each for peers and HTTP. The proxy does the same, and also sizes its heap and its connections' budget by its memory.
An HTTP guest that is pushed out stops waiting for its handshake.

**What failed first.** The smaller limit alone shut out honest crowds. 4,589 gateways that retry every 50 ms pushed each other out: at a node with 512 MiB, 154 were in after a minute, on three shared cores. Even with 16 GiB only 3,441 were.
So the client port now leaves a crowd in the kernel's queue while it is behind with its handshakes (`paceAccepts`). The whole test then took 8 to 9 s, with 128 MiB, 512 MiB or 16 GiB (one run each).
A least stay for each guest was rejected: idlers could then keep everyone out.

**Cost.** A small node pushes out a slow client sooner in a flood. While half of the guests' seats are taken, the port accepts at most 4,000 connections a second. The find's script now peaks at 82 MiB.

**Tests.** TestStrangersAreBoundedByTheProcessMemory, TestACrowdGetsInAtANodeWithLittleMemory.
