# K18. A bare majority waits for an operator after a reboot, or after two restarts together

A limit of the design: no default can end this wait and keep the promises about disks. [`--vouch-after`](../344-vouching-on-a-timer.md) ends it for operators who never restore a disk.

**Who found it.** The model that built [the rule](../147-the-audit-of-the-new-features.md).

**How it shows.** Two of five nodes are down. A third machine reboots, or two of the three processes restart together. The three reach each other, and serve nothing until a fourth is back, or until `recover --yes`.

**Cause.** Each case has a twin, in which the three have the same disks, marks and messages, and serving loses an acknowledged write.

| Case | Twin |
|---|---|
| A reboots | B and C were cut off for a moment. A, D and E committed a write. D and E died, and A came back on a copy from before. That is one lost disk, which must be safe. |
| A and B restart together | C was cut off. Copies of the two folders ran on other machines, and committed a write with D and E. Then the originals started beside their marks. |
| Of three voters, A restarts, and the only other's clock is [over 5 s ahead](audit-3-one-fast-clock-ended-a-proof.md) | A's machine was resumed from a snapshot of its memory, with an old disk and its mark. |

**What was tried.** The second case did once serve after the grace period, and the audit lost writes by it that 7ce2934a keeps. The planted bug "two proofs end the wait for the others" shows that again, and "a sync mark outlasts its boot" stands for the first.
Only something outside the folder that outlasts a boot and cannot be copied, such as a counter in hardware, could tell a reboot from its twin.
Nor can B and C vouch for A (argued). They would have to know that nothing committed without them, and their last message from D or E says nothing of what those did next. A lease that kept A, D and E from committing for a while would only make the twin's cut that much longer.

The cases that had no such twin are mended: [another member's start](consensus-3-one-start-ended-anothers-proof.md), voters that had given up their trust, and [groups of two](tools-5-two-voters-and-a-learner-took-no-proof.md).

**Tests.** TestRecoverHelpsAfterTwoProcessesOfABareMajorityRestartTogether and TestRecoverHelpsAfterOneMachineOfABareMajorityReboots check on real processes that `status` fails, and that one `recover --yes` loses nothing. TestABareMajorityServesThroughAReboot has the flag.
