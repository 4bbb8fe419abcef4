# W6. A node that makes many large replies at once falls silent, and loses its groups

**Open.**

**How it showed.** In the audit's plan `large-values`, nodes were silent for 20 to 130 ms with no fault, and their groups elected other leaders.
In `stalled-clients`, the node that 400 connections asked for large replies was silent for about 0.5 s, and one verdict came 487 ms after an election. 2cad112 was worse in both.

**Cause.** Not traced. It shows on nodes with few cores, also for `COMMAND INFO`, which never reaches the loop. So the connections' goroutines and the collector probably keep the loop and the pings from the cores.

**What was tried.** The fixes of A2, A5 and W1 bound the memory of such replies, and what one turn makes of them. Nothing yet bounds the cores that connections take.

**Tests.** TestALeaderIsNotDeposedForMakingManyLargeReplies fails at times: in four runs, each time for `COMMAND INFO`, and twice for `MGET`.
