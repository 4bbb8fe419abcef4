# N21. Two bad relays took all the turns

**How it showed.** In the simulator, a follower's lanes to the leader and by way of two other followers were stuck. The third relay worked, but was always the last to answer a probe.
A write was silent for the 3 s that the story allows, and went back and forth between the bad ways. No answer was wrong.

**Who found it.** A model that did not write the change, in a review of the fixes. TestAWriteGoesRoundARelayThatIsStuckToo had passed by the luck of its timings, and failed once other work shifted those.

**Cause.** [A detour](N11-writes-silent-behind-a-stuck-lane.md) takes the first relay that offers, and remembered only the last one that had failed.

**Fix.** The origin remembers each relay that has failed. Those must leave the others a quarter of a timeout to offer. If none does, the list is forgotten.

**Cost.** A detour begins that much later if only such relays are left. Each bad relay still costs up to four timeouts. No format changed.

**Test.** TestAWriteFindsTheSlowestRelayIfTheOthersAreStuck fails without the fix. The case was not run on real processes.

**Tested** by a model that did not write the fix: on five real processes, three of a follower's four ways to the leader dropped packets of over 600 bytes, before or after the relays. All 14 writes committed, within 2.1 s.
Without the fix all 14 did too, within 3.5 s. The good relay could not be made the slowest, so that shows no harm, but not the bug. The rest was only read.
