# C56. A hold is late by a whole outage if the new leader has writes that nobody else has

This bug is open.

**How it showed.** Of 31,000 fresh seeds of the simulator, seed 5004019 failed. After a run of power cuts, a hold was still there 2.2 s after its deadline, where 2 s are allowed. All clocks were right.
The checker reports that as a `DEL` whose result does not follow, since it takes the key for gone. The hold had not been seen to expire.

**Who found it.** A developer, in that run. It was not tried on real processes.

**Cause.** Every voter reported the outage rightly, but the new leader added none of its 2.7 s. It had restarted with two entries that no other voter had.
By reading, that is rule 9 of the stopwatch, from [C7](bug-C7-a-leader-whose-clocks-stopped.md): those writes may have been stamped after a pause, and would expire early. Another leader would drop them. Why this one was elected was not traced.
The rule is older than 9c0f860, where this seed runs differently and passes.

**What was tried.** Nothing, for lack of time.

**Test.** TestNoHoldIsLateAfterARunOfPowerCuts plays that seed, and is expected to fail.
