# G19. The example gateway told a buyer that her own seat was taken

**How it showed.** A hold succeeded, and its HTTP response was lost. The buyer sent the request again, and got 409, "a seat is taken". So it was for a confirm.

**Cause.** The gateway makes the request ID, and tells it only in its response. The retry had a new ID, and lost to the first request.

**Fix.** When a write loses, the gateway reads the seats. If all are as the request would leave them, it says `done already`. The guide warns of the case.

**Cost.** One read for each write that loses, in the example only.

**Tests.** TestOneCommandOpensTheShop, since [the shop](../334-the-example-shop.md) has replaced that gateway.

**Checked** by a model that did not write the fix: its test fails without it. A release of a seat that somebody else holds now says `done already`, since the buyer does not have it.
