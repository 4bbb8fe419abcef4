# stall-1. Copies to huge pages stopped a busy process

**Found by** a model that traced the stalls of [entry 410](../410-the-bars-of-speed-at-the-end.md#a-stall-in-runs-of-a-minute).

**How it showed.** On a virtual machine, answers took up to 0.6 s in the first seconds of a heavy load, with no fault.

**Cause.** A node, a proxy or a generator moved 64 ranges of its heap to huge pages in a row, and each could take 12 ms.

**Fix.** It rests after each for twenty times as long, and has the page backed beforehand. [Entry 524](../524-the-stall.md) has the figures.

**Test.** `TestCopiesToHugePagesLeaveTheProcessMostOfItsTime`.
