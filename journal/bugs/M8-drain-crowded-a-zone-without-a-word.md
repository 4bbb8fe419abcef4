# M8. `drain` put a majority into one zone without a word

**How it showed.** The zones were a, a, b, b, c. The node in c was drained while the spare in c was restarting. Its replicas went to a spare in a, which then had three of five voters. `move` refuses that very swap.

**Cause.** `Drain` took the best host, and did not ask what the swap did to the zones.

**Fix.** It refuses by the same rule as `move`. `--crowd-zones` allows it, because a zone that is gone for good must stay drainable.

**Cost.** A script that drains the last node of a zone now needs the flag.

**Tests.** TestDrainDoesNotPutAMajorityInOneZone, TestAZoneThatIsGoneCanBeDrainedOnRequest. TestMovesAlwaysFinishSafely drains with the flag, so its orders are the same as before.

**Checked** by a model that did not write the fix: TestDrainDoesNotPutAMajorityInOneZone fails with the refusal taken out. TestMovesAlwaysFinishSafely is as strict as before, since the flag gives the earlier behaviour.
