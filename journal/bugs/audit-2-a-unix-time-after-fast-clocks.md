# audit-2. After clocks had been fast, holds by `PXAT` ended at once

**Found by** a model that checked recorded histories under disk and clock faults.

**How it showed.** Three clocks of five were two minutes fast for 2 s. Long after they were right again, two buyers won each of 50 seats with `SET … NX PXAT`, a minute ahead.

**Cause.** Unix times were converted by group time. That never falls, for the sake of request IDs, and sheds an excess only at half speed.

**Fix.** From level 10, a leader that finds group time over 10 ms ahead of most clocks stamps that excess into its entries. Commands take it off, in the one place from which they get the time. That covers `EXAT`, `EXPIREAT`, `EXPIRETIME` and a script's `TIME`.
Readings that came late look like slow clocks. So for the first five timeouts, a leader believes no more than its own clock or the last entry confirms.

The first version left an excess of up to an election timeout alone. A model that tested it saw holds end 148 ms early (**room-3**), and the test now has so small a step too.

**Not chosen.** A second time in every entry, which would cost all entries eight bytes for a rare fault.

While most clocks are still fast, a Unix time goes by them. No node can know better.

**Test.** TestAUnixTimeGoesByClocksThatHaveBeenSetRight fails without the fix.
