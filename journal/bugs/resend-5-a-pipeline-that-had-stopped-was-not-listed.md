# resend-5. A pipeline that had stopped moving was not found by its copy

**Found by** TestAPipelineThatIsResentRunsNoWriteTwice, on starved cores. [That test was then changed](../416-a-check-of-the-last-changed-tests.md), and not the system.

**How it showed.** A script without `ONCE` ran twice, when its copy was read 124 ms before the first connection's hang-up.

**Cause.** A slow pipeline was listed only when its connection next had something to do.

**Fix.** The reader's timer for rest, which runs anyway, lists it when it is a second old. A process that is paused meanwhile can still read the copy first. Only `ONCE` is certain.

**Test.** TestAPipelineThatHasStoppedMovingCanBeFoundByItsCopy.
