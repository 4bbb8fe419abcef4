# shop-1. The command line called a won hold lost

**Found by** a model that built a shop from the manual.

**How it showed.** `verdict fate`, `verdict cancel` and the status page said "the condition did not hold" of a `SET … NX GET` that had won.

**Cause.** They took every null for a loss.

**Fix.** They print the result and `won`, and give no reason. The command line prints arrays. A script that returns nothing has still not won, which the guide now says.

**Cost.** The output has changed.

**Test.** TestTheCommandLineSaysWhoWon, and TestALookupGoesByWhoWonAndGivesNoReason.
