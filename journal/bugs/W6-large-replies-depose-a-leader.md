# W6. A node that made many large replies at once fell silent, and lost its groups

**How it showed.** In the audit's plan `large-values`, nodes were silent for 20 to 130 ms with no fault, and their groups elected other leaders.
In `stalled-clients`, the node that 400 connections asked for large replies was silent for about 0.5 s, and one verdict came 487 ms after an election. 2cad112 was worse in both.

**Cause.** Go's scheduler has no priorities, and looks at the network only when a processor is idle, or every 10 ms. Hundreds of busy connections kept the loop and the pings waiting.
Traces showed that two goroutines are enough on two processors: one that encodes a reply of 24 MB, and the task that gets the pages for the next.

**Fix.** A connection needs one of a few cores for large commands and replies (`api/cores.go`), so that a processor stays idle. Connections take turns, and the one with least to do has half of them (A13).
Commands and replies of under 2 KiB are not counted, and no core is held while a connection waits for anything, such as its client.

That alone left one deposition in 24 runs of the test. So buffers of many megabytes are now made one at a time, with pauses (`heap.Buffer`), and grow in steps that the collector can interrupt.
That left one in 30. So with one or two processors, the core also rests every 4 ms. Then 40 runs of `MGET` in a row had none.

On three cores for all five nodes and the audit, `stalled-clients` had 131 late answers before, and none after; `large-values` had 14, and then one needless election. That is one run each, on far fewer cores than the audit asks for.

**Cost.** A node makes large replies on fewer processors: on one of two or three, two of four, or five of eight. A reply of over 4 MiB takes about a millisecond more for each megabyte, by the count of its pauses. Throughput was not measured.

A small read still waits behind the large reads that its node has taken for the same group, and later replies on an ordinary connection wait with it (P6). One run with only the first step had such waits of up to 2.8 s, which we did not trace.

**Tests.** TestALeaderIsNotDeposedForMakingManyLargeReplies, TestLargeWorkWaitsForACoreAndSmallWorkDoesNot, TestAClientThatDoesNotReadKeepsNoCore, TestLittleWorkGetsACoreBeforeMuch.

**Checked** by a model that did not write the fix. Its queue made a write of 20 KB wait for a whole burst of large replies, which is [A13](A13-a-write-waited-for-a-burst-of-replies.md).
No way to a deadlock was found by reading: whoever has a core waits for no lock whose holder may wait for a core. With every command and reply counted as large, and one core, the random pipelines of `api` passed under the race detector, and so did 40 s of TestSoak.
The cores were not tried with TLS.

**Tested** by a model that did not write the fix: six bursts of large replies to forty connections, at a real leader with two processors, caused no election. Random pipelines with large values, over TLS and through 13 faults, got 289,000 right replies, and nothing hung. The code was not read.
