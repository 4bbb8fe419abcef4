# suspect-14. A pending cart could not be refunded, and was sold afterwards

**How it showed.** A confirm waited in a frozen proxy. Another gateway's refund got `BADCART`. The proxy woke, and the cart was sold for good.

**Who found it.** A model that tested the suspected bugs, on real processes.

**Cause.** The refund of an absent cart left no trace.

**Fix.** From level 12 on, it leaves `{carts:N}:refund:NAME`. A cart that begins under that name takes it as a wish for a refund, and so is refunded as soon as it is sold. The reply is 1, so a client says `pending`. A repeat that still finds no cart changes nothing, and gets `BADCART`.

**Not chosen.** Recording the cart as `void` would be false for one that was sold and deleted long ago. Replying 1 each time would leave the caller with `pending` for ever after a wrong name. The first fix replied `BADCART` at once, which made it the only error with an effect: the example shop said "not paid", and would have refunded the order when it was paid.

**Cost.** The first refund of a wrong name takes a client's timeout. The conformance story's refund of an absent cart now has a malformed name, and TestClientsOfAllLanguagesWorkTogether checks the refused repeat in every language. The key stays if no cart ever comes. At the memory limit the refund gets `OOM`. TestAStockClientSellsAndRefundsACart refunded an absent cart and then sold it, so that refund now has another name, and is made twice.

**Tests.** TestARefundThatOvertakesItsConfirmHolds fails without the fix. The model's script ended with `refunded` after the first fix. It still passes, but its cart now never begins, and it ends with `pending`.
