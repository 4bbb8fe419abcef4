# cart11-3. A cart that was completed by hand got no units back

**How it showed.** After an undo, a later cart was completed by hand, with a new pool. Its refund left that pool's units sold.

**Who found it.** A model that tested undoing a show, on real processes.

**Cause.** The load deleted the later part's mark and note, but not the key that names its pools. That still named the pool that had gone.

**Fix.** The same write deletes all three. It costs nothing.

**Test.** TestACartThatIsCompletedByHandAfterAnUndoGetsItsUnitsBack fails without the fix.
