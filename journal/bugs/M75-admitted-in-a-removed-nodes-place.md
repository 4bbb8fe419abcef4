# M75. An emptied node was admitted under its removed ID, and stopped for good

**How it showed.** A node was removed, emptied and started again, as its own message advises. The member in its `--join` had been cut off during the removal.
The node was admitted as a replacement of its removed self, heard of the removal, and exited with 5 at every start. No data was lost.

**Who found it.** A testing model, on real processes.

**Cause.** The member looked the name up before its survey. The survey brought the new map, in which the old ID has no group, so nothing objected.

**Fix.** It looks the name up again after the survey. If the ID has changed, the applicant asks again, and joins as a new node.

**Cost.** None.

**Limit.** A member that is still cut off from all that know of the removal cannot tell. The node then stops once it hears of it, and says to empty its folder, which holds nothing. That breaks no promise, and the manual describes it.

**Test.** TestAnEmptyNodeIsNotAdmittedInThePlaceOfOneThatHasBeenRemoved failed 6 times of 6 without the fix. The testing model's case failed in 3 of 5 runs just before the fix, and in none of 10 with it.

**Tested** by a model that did not write the fix: on real nodes, the first case failed in 5 of 6 runs before the fix, and in none of 6 with it.
