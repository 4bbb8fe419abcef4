# seller-3. A repeated cart refunded tickets that it had sold

**Who found it.** A model that built a sale from the gateway guide.

**How it showed.** A cart covered two shows. The first was deleted, with the cart's record and its mark there, as the guide advised. The call was then repeated.
It said `void`, the second show's sold count fell from 2 to 0, and another buyer bought those tickets.

**Cause.** [The cart's argument](../140-the-cart.md) assumes that no mark disappears, and so that a `void` step never meets a `sold` mark. The script treated every mark that differed from the step as a lock.

**Fix.** No step of a confirm changes a final mark. A step that meets `sold` takes it as proof that the cart is sold, and goes on as `sold`.
A record that was deleted while its cart was open no longer fails each `finish_carts`, or comes back without its contents.
The guide now says to keep a cart's keys until its last show is deleted. Once all are gone, nothing is left to say `sold`.

**Cost.** None. The keys and their values are as before, so old and new gateways can share carts.

**Test.** TestClientsOfAllLanguagesWorkTogether, "a cart of which one show was deleted", with that show first and last in the cart.
