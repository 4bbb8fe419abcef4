# 255. A node warns of its own pauses

**Problem.** One run of CI in several failed TestALeaderIsNotDeposedForMakingManyLargeReplies. A leader with two processors, which 400 connections asked for large replies, was silent for over 20 ms.
[W6](bugs/W6-large-replies-depose-a-leader.md) had met this three times: with a gate for large work, with pauses while buffers are made, and with a rest every 4 ms.

**Cause.** In three traces of that leader, the loop that reads pings waited in Go's run queue for up to 13, 20 and 35 ms, with up to 130 other goroutines ready.
The collector held one processor for 10 to 17 ms at a time. Neighbours do learn to wait for such gaps, but the longest came in the burst's first 100 ms.

| Option | |
|---|---|
| A fourth pause, or fewer goroutines woken at once | The collector's slice and one goroutine's, of 10 ms, already add up to the limit. Not built. |
| The polling loop never yields | It loses its processor in the system call, and then queues all the same: 25 ms in one trace. Not built. |
| More processors than `GOMAXPROCS` says | The kernel would then favour the sleeper. But that overrides the operator, and a cgroup would throttle the node. Not built. |
| **The node says that it may pause** | Chosen. It knows as soon as large work queues, which is before the first gap. |

The message `MayPause` has the neighbours wait for half an election timeout, during the next whole one. Only a node with one or two processors sends it, since any other keeps one idle.

**Measured,** in turn, with three nodes and the flood on four busy cores, and the leader traced: it was suspected in 3 runs of 14 before, and deposed in one. With the warning it was suspected in none of 14.

**Cost.** If such a node freezes or is cut off in a burst of large work, that is noticed after 100 ms, and not 20. A kill is still noticed at once.
The rests stay, for the sake of small requests and of clusters at level 10.

No test was changed. The proof does not model suspicion, on which no answer rests.
