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

1. **Collect and release a large heap by ourselves** (`heap.Tend`). Built. The same 20 kills then took 43 to 90 ms,
   64 for the median.
2. **Have something else hang up for us**: a child process that watches its parent, or a thread with a file table of its own.
   Either would make the time independent of memory. Argued, not built: the first doubles the processes and must hold the
   peers' TLS sessions, and the second takes a thread's files away from under the Go runtime.
3. **Suspect a leader after a few milliseconds of silence.** Argued, not built. A false alarm deposes nobody unless a
   majority shares it, but a pause of the leader's is shared by all.

So the bar of 100 ms for the slowest write is met, and that of 50 ms for the 99th percentile is not. A fault hits only some
hundreds of writes, so the two are nearly the same write. The second option is the next thing to try.

## What we guessed wrong

That only the data's memory counted. And that a restart concerns only the node that restarts: on one machine it reads at
1.8 GB/s from the disk that the others sync to, and their writes wait 100 to 250 ms, and at worst two seconds, until it has finished.
