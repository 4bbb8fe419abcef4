# conn9-4. A double click on the shop's last seats voided the order

**Found by** a model that tested the newer clients and the example shop.

**How it showed.** The order was shown as held, and paying for it gave `void`, 10 times of 10.

**Cause.** Both clicks shared the hold on the buyer's allowance. The one that found no seats ended it.

**Fix.** The clicks are counted, and only the last to fail ends that hold. A token for each click was rejected: a retry after a gateway's death would find her allowance used up.

**Cost.** One more write for each choice.

**Test.** TestADoubleClickOnTheShopsLastSeatsKeepsTheOrder.
