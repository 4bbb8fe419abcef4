# A killed process is slow to hang up

## The problem

Followers start an election when the leader's sockets close, and Linux closes them only after it has freed the
process's memory. We knew that, and keep the data in huge pages. In rehearsals on small nodes the slowest write settled
in 18 to 23 ms. Then the first full run, 20 kills of nodes with 2 GB, gave 257 ms, and 232 for the median fault: the
election timer, not the closed socket.

The first three faults took 43, 59 and 65 ms. The slow ones were nodes that had been killed before. The five
processes held 19.9 GB where 13.4 would do.

## The cause

A start reads its log, up to 4 GB, into the Go heap, in small pages. That is garbage seconds later, but the collector
last saw it live, and would not run again until the heap had doubled.

## The options

1. **Collect and release a large heap by ourselves** (package `heap`). Built. The same 20 kills then took 43 to 90 ms,
   64 for the median, and the bar is 50. Before its first kill, a node of 2.4 GB has only 0.13 in small pages, so there was little more to gain there.
2. **Have a second process share the memory**, so that the death frees none. Built, and kept: package `undertaker`.
3. **A sentinel that hangs up for us**: a child process, or a thread with a file table of its own. Argued, not built. Peers and clients would each need
   a further connection to it, with its TLS session, and the restarted node would still wait for its lock.
4. **Put the arenas in shared memory that another process holds.** Argued, not built. The page tables must still be torn down, the Go heap
   is not covered, and this machine's kernel, as it came, gives shared memory no huge pages.
5. **Suspect a leader after a few milliseconds of silence.** Argued, not built. A false alarm deposes nobody unless a
   majority shares it, but a pause of the leader's is shared by all.

From SIGKILL until a peer saw a TCP connection close, in a program that does nothing else, in ms:

| Memory | Alone | With an undertaker |
|---|---|---|
| 2 GiB in small pages | 107, 105, 104 | 0.4, 0.4, 0.5 |
| 2 GiB in huge pages | 9.3, 9.5, 9.1 | 0.5, 0.4, 0.5 |
| 8 GiB in small pages | 311, 337, 319 | 0.4, 0.4, 0.8 |
| 8 GiB in huge pages | 37, 35, 47 | 0.4 (one run) |

In `compare kill`, with nodes of 2.4 GB and three faults each, the slowest write settled in 39, 52 and 58 ms without it, and in 13, 21 and 14 with it.
That is a greater gain than the table predicts for such a node (about 16 ms), and we did not find out why.

## What the undertaker costs

- Twenty lines of assembly, because a process without a Go runtime cannot run Go. They exist for Linux on amd64 only, which is what we could test.
- A second process in `ps`, which shows the same memory again.
- If both are killed together, as the kernel does when memory runs out, the death is as slow as it was before. Nothing else depends on it.

It waits for the end of a pipe, rather than for the kernel's signal that a parent has died. That signal follows one thread,
and an undertaker that left before the last of them would leave the memory to that one after all.

## What we guessed wrong

That only the data's memory counted. That huge pages make the size irrelevant: they only divide the time by ten. And that a restart concerns
only the node that restarts: on one machine it read at 1.8 GB/s from the disk that the others sync to, and their writes waited
100 to 250 ms, and at worst two seconds, until it had finished.
