# orders-5. With one link cut, an empty node replaced a node that was serving

**Found by** a model that tested the operator's orders.

**How it showed.** A name was used twice by mistake. The member that was asked could not call the old process, and admitted the new one. The old folder was then void.

**Cause.** One failed call was taken for proof that the old process had stopped.

**Fix.** An empty node at another address waits while any member still hears from the old process.

**Cost.** Such a replacement may wait until the last sign of the old process has aged.

**Tests.** TestAnEmptyNodeDoesNotReplaceOneThatIsStillHeard.
