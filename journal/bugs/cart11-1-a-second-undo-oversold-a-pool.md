# cart11-1. A second undo, from a later backup, oversold a pool

**How it showed.** A show was deleted, an early backup loaded, and then a later one. Load and repair exited with 0, and 18 of 10 units were sold. With the show's CSV in place of the early backup, 20 were.

**Who found it.** A model that tested undoing a show, on real processes.

**Cause.** If a sold part's mark was gone, the load took a pool that it kept to count that part's units. But the pool was the early backup's, or new.

**Fix.** A mark is never brought back beside a pool that is kept: the load writes nothing, names the cart, and says to delete the show first.
Reading found that a part whose record and note are gone too had no known items, and passed. Now any of the file's pools in its tag counts as its own.
The note is no evidence, since it outlives the pool. The origin would be, but no command reads it.

**Cost.** If only marks were deleted, their carts with units are refused too, until the show is deleted or replaced. The load makes one more read for each tag with pools.

**Tests.** TestASecondUndoBringsBackNoSaleThatItsPoolLacks fails without the fix. So does TestAnUndoOfAMarkGivesNoUnitsToALaterPool, which expected this very load to succeed, and now expects the refusal. It still checks the refund.

**A second case.** If the marks were never deleted, and the pool was made anew before the load, the load took that for the seller's wish. It now [reads the pool's origin](../538-three-holes-in-an-undo.md), and refuses. TestAnUndoNoticesThatAPoolWasMadeAnewBesideItsCartsMarks shows it.
