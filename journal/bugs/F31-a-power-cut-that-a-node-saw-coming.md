# F31. In the audit, a node saw its power cut coming

**Found by** the audit's plan `unsynced`, on a crowded machine. With two nodes down, a third did not become ready within a minute of its power cut, and the proxy said `unknown` meanwhile.

**Cause.** The audit stops a process, and then shuts down its disk. It did not wait for the signal to take hold. The node's log shows that it ran on, saw a sync fail, and so gave up its sync mark.
It was then right to wait for a further voter, as in [K18](K18-a-bare-majority-waits-for-an-operator.md). The plan had made another fault than it judged.

**Fix.** The audit waits until one thread has stopped, after which none returns from the kernel. To wait for all of them would let syncs end that a power cut should cut short. No check has changed.
