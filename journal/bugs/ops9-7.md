# ops9-7: a refund between a show's deletion and its undo was lost

- **Found by** a model that tested the operator's tools.
- **It showed** as a `refunded` cart whose seat and units stayed sold.
- **Cause.** The refund wrote its mark into the deleted tag. The load kept that mark, and brought back the items.
- **Fix.** The load deletes the cluster's mark of a part whose items it brings back, and writes the file's last. The repair then repeats the refund. [Journal 480](../480-undoing-a-show-with-carts.md) has the options and the cost.
- **Test.** `TestARefundWhileAShowIsDeletedOutlastsTheUndo`.
