# C110. A lossy recovery ended holds early by the time that it took

**How it showed.** Five nodes were killed, three lost their folders, and two started again at once. `recover --accept-data-loss` then ran while their disks were slow.
Holds that had survived ended 1.5 to 5.9 s early, and a second buyer won the seat. All clocks were right.

**Who found it.** A testing model, on real processes.

**Cause.** The same seconds were counted twice. The clocks agree on a time, and the source then waits for the other survivors' spares. It aged its keys to the end of that wait, but dated its state at the start.
The first leader adds what group time has gained since that date. A source that had heard a leader since it started was saved by its estimate of group time.

**Fix.** The state is dated no earlier than the source's own clock. That clock is the new group's time anyway, since it has one voter. Terms and indexes still go by the agreed time.

**Cost.** The 61 s in which new IDs are refused now begin after that wait. If the source's clock jumps ahead during the wait, they last longer by that jump. No format changes.

**Test.** TestASlowLossyRecoveryEndsNoHoldEarly fails without the fix. The first case was run once more, and its holds ended 0.16 s late.

**Tested** by a model that did not write the fix: on real processes, the first case's holds ended 0.14 s late. In five more recoveries of 4 to 28 s, four with the survivors' clocks 0.8 s fast or slow, no hold was early, and lost IDs dated 59 s ahead always got `EXPIRED`. Plain writes worked at once, and fresh IDs at most 60 s after the command had returned. A clock that jumps during the wait, and a recovery from a spare copy, were only read.
