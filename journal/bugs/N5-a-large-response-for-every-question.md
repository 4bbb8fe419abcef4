# N5. A large response was sent once more for every question about it

**How it showed.** It was suspected by reading, and then shown in the simulator. A transaction's response of 1 MB crossed a lane of 10 Mbit/s five times.

**Cause.** An origin asks again about a write that has had no answer for an election timeout. The leader answered each question in full, though the first answer still waited in its own lane.

**Fix.** A leader remembers each message with 64 KiB or more of responses and transcripts, until a quarter of a timeout after it has left the lane.
Meanwhile it leaves those answers out of what it sends along the same route. A new leader remembers nothing, so verdicts after an election do not wait.

**Cost.** A system call for each such message. Speed was not measured.

**Tests.** TestALargeResponseIsSentOnceThoughItsLaneIsSlow, TestALargeResponseThatWasLostIsSentAgain.

**Checked** by a model that did not write the fix: its test fails without it. With the size cut to 8 bytes, 1,200 seeds passed, and with 64 bytes TestSoak did.
