# packages-3. `won` was true for a conditional write that lost

**Who found it.** A model that tested the client packages.

**How it showed.** With `SET seat buyer NX GET`, the buyer who got the seat had not won, and both losers had. With `INCREX left BYINT -1 LBOUND 0`, three buyers won one ticket. All clients agreed.

**Cause.** `won` meant a reply other than null or 0. These commands reply with the old value, or with a pair.

**The first fix** had Go, Python, Node and Java judge the reply of `SET … GET`, `GETSET` and `INCREX` by the command that they sent. An `INCREX` has won if it added something.
That left `Cancel` and `Fate` wrong, since they have only the ID.

**The second** keeps the fact in the outcome, from level 10 on. Three more codes say that a null has won, or that a string or an array has lost.
A client that sends `CLIENT SETINFO WON yes` gets a further field in just those verdicts. Proxies of d0d74786 may still serve at level 10, so they never see the codes:
an encoded result and a transaction's elements have the old ones, and a transcript has a flag in bits that they drop.

| Not chosen (argued) | Why |
|---|---|
| Give no `won` after `Cancel` if the result could mean either | Null is also the reply of every hold that lost, which is what gateways ask about. |
| The further field in every verdict | Four more bytes for each hold, and earlier Go clients refuse it. |

**Cost.** The clients' own rule stays, in four languages, for clusters below level 10. Nothing can mend `Cancel` for a write of such a cluster, since its outcome holds only the reply and a hash.
The packages send one more command before each `cancel`.

**Tests.** TestCancelTellsWhetherASetWithGetHasWon, also after a restore, and TestClientsOfAllLanguagesWorkTogether, "writes whose loss is not null or 0".
A model that tested the first fix saw that it missed a write behind `FAILFAST`. TestThePackagesTellWhoWonBehindTheOptionsOfARequest has that case.
