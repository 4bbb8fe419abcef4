# G2. A large value on a narrow link set off a retry storm in the Go client

**What is left is a stated limit**, and no longer a known issue. Its marked test is now TestLargeReadsThatStartAtOnceGetTheirValues, which passes: see [journal 101b](../101b-five-limits.md).

**How it showed.** At 100 Mbit/s, with no fault, twenty values of 1 MiB put up to 59 MiB on the link. Of 60 such writes at once, 27 ended as `Unknown`.

**Cause.** Only a whole reply counted as hearing from a node, and the ping waited behind the large message. So a healthy node looked silent after 20 ms. Its requests went to another node over the same link, which then looked silent too.

**Fix.** A part of a reply counts as hearing. A command of over 32 KiB is followed by a ping. Until that is answered, the node is not silent while the command's bytes are leaving; on Linux, while the other machine acknowledges them. For what buffers hide, a large transfer adds 200 ns a byte to the silence that is allowed, up to one election timeout.

On a loopback link that `tc` held to 100 and to 25 Mbit/s, fifteen writes of 1 MiB took 27 and 30 attempts before, and fifteen now; one run each, with the tests' fake cluster.

A flat 2 s while a large command is out was not taken: a silent node would keep every request for so long.

With that simpler rule the test had failed once in eleven runs. We repeated it on overloaded cores, under both rules. Every silence came before the first byte of a reply: the node needed over 20 ms to make twenty replies of 1 MiB. A client cannot tell that from a frozen node, so it sends the reads to another. The test now starts the other nineteen once the first value is on the link.

**Still open.** Twenty reads that start at once were sent again in 15 of 288 runs on overloaded cores with the fake cluster, and in two of those they crossed the link three times. Every read had its answer. Three real nodes on a busy machine, with no narrow link, showed it in none of 30 runs. The client cannot mend it without leaving a frozen node later.

The fix of W6 does not change it: with 48 copies of the test on three cores, 25 of 192 runs failed before it, and 29 after. Nor would it help to send each reply as it is made, since a connection does so already.
In 33 further failures, all nodes together had made 2 to 7 values when the first arrived, not twenty. In 27 of those, a goroutine that slept for 1 ms in that time woke 20 ms late or more.
So mostly the whole process was kept from the cores, and could have sent nothing.

So no fix is possible in the client. Until its first byte, such a node and a frozen one look the same: the kernel of each acknowledges the commands. Nor does the client know beforehand that a value is large.
Whatever silence it waits out, a starved node can exceed, and every read at a frozen node would wait that long. Raise `suspect-after` if that is the better trade.

**Cost.** A node that goes silent during or just after a large transfer is left later: by 9 ms for a `FATE` of 1,000 IDs, and after one election timeout at most. A new leader or a broken connection still moves requests at once. One more ping for each large command. Speed was not measured.

**Tests.** TestANodeThatIsBusyWithALargeValueIsNotTakenForSilent, TestALargeValueKeepsNoRequestAtASilentNode, TestALargeTransferAddsLittleToTheSilenceThatIsAllowed, TestUnacknowledgedCountsWhatTheOtherMachineHasNotTaken, TestLargeReadsThatStartAtOnceAreNotSentAgainWhileTheirRepliesArrive. TestLargeReadsThatStartAtOnceAreNotSentAgainWhileTheirRepliesAreMade is expected to fail at times.

**Checked** by a model that did not write the fix: the changed test fails without the fix, and the client's tests passed 30 times on loaded cores, half of them with `-race -short`. The change to it is right: a node that sends no byte for `suspect-after` is silent by design. But the test no longer covered twenty large reads that begin at once. The last two tests above do, and the first of them fails without the fix.
