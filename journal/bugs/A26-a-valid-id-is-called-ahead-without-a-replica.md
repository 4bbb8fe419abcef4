# A26. At a node without a current replica, a valid ID could still get `IDAHEAD`

**How it showed.** A write whose ID is 30 to 60 s ahead is lost with its leader. A later write at the same node is a resend, which has committed in that term through another node, and this node had not heard of that.
The node has no replica of the group, or one whose last entry is too old to clear the ID. The first write got `IDAHEAD`. It was not executed, as that answer says, but the reason was false.

**Who found it.** The developer who mended [A25](A25-a-resend-made-a-valid-id-ahead.md), with a unit test.

**Cause.** The origin could not tell this from a write that passed through the log while it was ahead. To propose that one again is [A19](A19-a-write-that-was-ahead-took-effect-late.md).

**Fix.** The log remembers such a passage. If an ID is over a minute ahead of what the leader has applied, the leader puts the name of a *trace* behind the write. The name is made from the ID, the origin's stream and the serial.
If the ID is ahead of that entry's time, every replica records the trace, as a row of the outcome table under an ID that no request can have.
Asked about a closed term, a replica says `IDAHEAD` of a proposal that has a trace. That is the answer which the lost leader owed. A write without a trace is proposed again.
A trace speaks for one proposal, so the same ID may still be sent again.

A trace is kept until its ID expires, so an ID that is over three minutes ahead leaves none. For those the rule of A19 and A25 stays, now for IDs that the origin takes to be over 150 s ahead.

Two rules without a new format were considered and not built. To send nothing behind a write that may be ahead would let one client's wrong clock slow all others. To cancel the write would void a valid ID.

**Cost.** The log's version is 7, and the peer protocol's 13. Snapshots keep their format. A write that may be ahead takes 20 more bytes in its entry; just after an outage of over a minute, that is every write.
One that is ahead takes a row, for up to three minutes longer than a valid ID does. A question about an absent write takes one more look in the table. Speed was not measured.
A `FAILFAST` write that passed while it was ahead now gets `IDAHEAD` after an election too, where it got `not-applied`. Both are true.

**Limits.** The origin's estimate of group time must still not be over 30 s too high; since [A101](A101-an-estimate-hid-that-a-write-was-ahead.md), that matters only for an ID that leaves no trace. The wrong `IDAHEAD` now needs, besides all of the above, an estimate that is 90 s too low.

**Tests.** TestALostWriteIsNotCalledAheadAtANodeWithoutAReplica and the simulator's TestAValidIDThatWasLostBeforeAResendCommits fail without the fix.
TestAWriteThatPassedWhileItWasAheadIsNotProposedAgain fails if the leader names no traces. TestATraceSpeaksForOneProposalAndOutlivesASnapshot holds the rest.

The fix's author also ran 2,500 seeds in which half of the pipelines' IDs were about a minute ahead, or 40 s. All passed, with 526 answers from a trace. Without traces, seeds 260, 265 and 865 broke a connection's order.
On six real nodes, four minutes of the soak with a third of its IDs at the limit matched the model through 190 faults, with 23 answers from a trace.

**Changed tests.** The tests of A19 and A25 play the leader themselves, so they now leave its traces. In the case "only the first passed", the write now gets `IDAHEAD` and is not executed; it used to be proposed again.
Four cases beyond three minutes, and A25's cases with an estimate that is far too low, hold the older rule. The simulator's own copy of the state records traces too.

**Tested** by a model that did not write the fix: on real processes, the case above gave the false `IDAHEAD` 4 times of 4 before the fix and never with it, and the cases of A19 and A25 held, as did a trace through snapshots and a restart of every replica.
Pipelines with IDs around both limits kept their order and got no false `IDAHEAD`, in 1.2 million calls with 182 faults.
Folders of 9c0f860 and 2cad112, killed with writes open, and their backups were upgraded whole; those releases refuse the new folders without changing them, and mixed peers refuse each other. 9c0f860 restores a backup that has traces.
No command that was tried takes a trace's name as an ID. But each resend of one ID that is ahead takes a row: 500,000 filled a limit of 16 MiB, and new keys got `OOM` for 200 s with a retention of 20 s, where before the fix they took nothing. That is [A62](A62-traces-filled-the-memory.md), since mended.
**The limit above can be reached with right clocks.** A node without a replica that is paused for 155 s, with its first news of group time unread, wakes with an estimate that is too low by the pause. The case above then gave `IDAHEAD` to an ID of the present, in 3 runs of 3. That is [A60](A60-old-news-of-group-time.md), since mended.
The changed tests are as strict as before: they fail if either of A25's guards, the older rule or the recording of traces is taken out. Traces across a `recover`, and an estimate that is too high, were not tried.

**Tested** by a model that did not write the fix: a load of pipelines, resends and `CANCEL` had seen seven valid IDs get `IDAHEAD` at 9c0f860. It was run again on real processes, with a third of its IDs 30 to 58 s ahead.
At 9c0f860, two runs with 58,000 such IDs gave 106 false `IDAHEAD`s, 25 of them to `CANCEL`, and 28 where every node had a replica. So the bug was wider than its title says.
At f721d31, five runs with 273,000 such IDs gave none, through 763 faults and 811 elections, and the load's checks of order and outcomes held. No pause in them came near the 155 s above.
