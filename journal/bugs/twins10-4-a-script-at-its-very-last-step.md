# twins10-4. A script of exactly 500,000 steps was logged though it was ambiguous

**Found by** a model that tested the fix of [types-1](types-1-replicas-charged-a-range-differently.md). At level 11 such a script succeeded at a new leader, and failed at followers of b01ab46a.

**The cause.** The leader took a count of steps that was at the limit to mean that the script had been stopped.

**The fix.** It asks whether it was.

**Test.** TestAScriptThatTakesItsVeryLastStepIsAmbiguous.
