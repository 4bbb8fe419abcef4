# cart11-4. A refund that came while a cart's record was deleted is never made

**How it showed.** All keys were deleted, and `CART REFUND` replied 1. After a load and a repair the cart was still sold.

**Who found it.** A model that tested undoing a show, on real processes.

**Cause.** With no record and no note, the refund is kept in `{carts:N}:refund:NAME` for a cart that has yet to begin. Only the opening of a record takes that key, and neither a load nor a repair opens one.

**Fix.** [The repair makes the refund](../538-three-holes-in-an-undo.md) of each cart that has both a record and such a key.

**Test.** TestARefundWhileACartsRecordIsDeletedOutlastsTheUndo.
