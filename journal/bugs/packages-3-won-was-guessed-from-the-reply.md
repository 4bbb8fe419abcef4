# packages-3. `won` was true for a conditional write that lost

**Expected to fail:** TestCancelTellsWhetherASetWithGetHasWon.

Mended for a write and its resends. Open for `Cancel` and `Fate`.

**Who found it.** A model that tested the client packages.

**How it showed.** With `SET seat buyer NX GET`, the buyer who got the seat had not won, and both losers had. With `INCREX left BYINT -1 LBOUND 0`, three buyers won one ticket. All clients agreed.

**Cause.** `won` meant a reply other than null or 0. These commands reply with the old value, or with a pair.

**Fix.** Go, Python, Node and Java judge the reply of `SET … GET`, `GETSET` and `INCREX` by the command that they sent. An `INCREX` has won if it added something.

**What stays.** `Cancel` and `Fate` have only the ID, and so still go by the old rule. Sending the write again under its ID gives the right answer.
The whole fix is to keep the fact in the outcome. That needs new codes in snapshots, and a longer verdict that clients must ask for. It was not tried.

**Cost.** The rule stands in four languages, and one table of cases keeps them alike.

**Test.** TestClientsOfAllLanguagesWorkTogether, "writes whose loss is not null or 0".
A model that tested this fix saw that it missed a write behind `FAILFAST`. TestThePackagesTellWhoWonBehindTheOptionsOfARequest has that case.
