# S7. `recover --accept-data-loss` started a group again from one replica, though it had only to wait

**How it showed.** One of two voters had lost its disk, and was slow to catch up. `status` said to wait. `recover --yes --accept-data-loss`, which an operator may run for other groups,
made the other replica the only voter. That keeps only the entries that it knows to be committed, gives new IDs `EXPIRED` for a minute, and had checked no clock. Four voters with two logs went the same way.

**Cause.** A group counted as lossless only if a majority of its voters had their logs. But with an even number, half of them are enough to elect a leader once the others answer.

**Fix.** A group that can elect a leader counts as lossless. `recover` waits for it to serve.

**Cost.** None.

**Tests.** TestRecoverAcceptsNoLossInAGroupThatNeedOnlyWait, and two cases in TestOutageHasTheMildestRemedy.

**Checked** by a model that did not write the fix: both tests fail without the fix, and the two cases only add to TestOutageHasTheMildestRemedy. The test on real nodes held when repeated.
