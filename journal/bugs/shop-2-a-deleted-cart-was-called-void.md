# shop-2. A sold cart was called `void` once it had been deleted

**How it showed.** A sold cart's show was deleted with its record and marks. A repeated `confirm_cart` then said `void`, and so did the outbox.

**Who found it.** A model that tested the shop, on real processes.

**Cause.** An absent record was taken for a new cart, though its note was there.

**Fix.** From level 12 on, a confirm or refund that finds a note and no record gets `BADCART`.

**What stays open.** A note expires a week after its cart began. After that, nothing tells a deleted cart from a new one whose holds have ended, and the call says `void`. Notes that never expire would mend that, but no show could then be deleted whole. A date in the call would too, but a caller knows only the cart's name.

**Cost.** The name of a deleted cart cannot be used again for a week.

**Tests.** TestADeletedCartDoesNotBeginAgain fails without the fix. The model's script ends with that refusal.

**Expected to fail:** TestACartThatWasDeletedLongAgoDoesNotBeginAgain
