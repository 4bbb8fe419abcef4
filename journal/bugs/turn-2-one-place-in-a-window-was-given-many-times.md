# turn-2. One place in a window was given many times

**Found by** TestWritesForAGroupThatAnswersNothingWaitInTheClient, in a whole run of CI. It passed 46 times of 46 on idle cores, and failed in 10 of 16 processes that shared four.

**How it showed.** A client had 150 writes of 512 KiB for a group that answered nothing. It sent ten at once through a window that held one.
The node then turned each further one away, and the client made over 600 attempts in eight seconds.

**The causes.** The overdraft of [505](../505-the-smallest-repair.md) let a write with a cost of 4,100 pass the window on an overdraft of 8. That was never released.
And a turn did not count until its group had taken it. A call that finds a turn due starts a goroutine to take it, so each of those that were waiting for a core took the same place. The released client has that race too.

**The fix.** A turn fills its place from the moment at which the outbox gives it out. A write that is larger than the whole overdraft gets none.
The test then passed 120 times of 120, in twelve processes on four cores.

**The tests** are TestATurnFillsItsPlaceBeforeItsGroupTakesIt and TestALargeWriteDoesNotPassTheWindow.
