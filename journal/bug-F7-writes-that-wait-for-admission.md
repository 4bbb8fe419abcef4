# F7. Writes that wait for admission miss the two election timeouts

Close to W3. **Open.**

**How it showed.** 20,000 writes without `FAILFAST` waited at a node with one core when the leader died. Two timeouts after the election, 6,896 were still open.

**Cause.** A node takes 3,000 writes a core at once, and beyond that what it has lately served in 100 ms.

**What was tried.** No code yet.

**Tests.** TestTwentyThousandPlainWritesAreDecidedWithinTwoTimeoutsOfANewLeader is expected to fail.
