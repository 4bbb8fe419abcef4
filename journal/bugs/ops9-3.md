# ops9-3: after a show's undo, half sold carts answered `sold`

- **Found by** a model that tested the operator's tools, with the manual's steps: `delete --match`, `restore --tag`, `load --again`, `repair-carts`.
- **It showed** as an exit status of 0, while carts that were open at the backup, or sold after it, answered `sold` without their seats.
- **Cause.** Notes outlive the show's deletion, and a note without a mark means that the seller has deleted the part. The load brought back other parts, and left those notes.
- **Fix.** The load removes the note of each part that the extract lacks and whose items are gone. The repair then names the cart. [Journal 480](../480-undoing-a-show-with-carts.md) has the options and the cost.
- **Test.** `TestAnUndoNamesTheCartsWhoseSalesItTakesBack`.
