# outbox-1. An outbox that had used up its IDs dropped results

**Found by** a model that tested carts ([353](../353-a-second-test-of-carts-flushes-and-reads.md)). No release has it.

**How it showed.** After this command, carts of that list still ended, but no worker heard of them.

    XADD {carts:3}:outbox 18446744073709551615-18446744073709551615 f v

**Cause.** The write that closes a cart ignored the error of its append, since no cart may fail for its outbox.

**Fix.** `XADD`, `XSETID`, `RENAME` and `COPY` refuse to give an outbox a last ID from 2^63 on, which leaves 2^127 for results.
To fail the cart instead would have stopped its whole list, and to replace the stream would have dropped its pending entries.

**Test.** TestNoCommandLeavesAnOutboxWithoutIDsForResults.
