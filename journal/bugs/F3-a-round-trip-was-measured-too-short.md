# F3 (also M14). `config set` accepted an election timeout that the links cannot keep

**How it showed.** On busy nodes, `config set election-timeout 150ms` was accepted over a link whose round trip is 40 ms. Four round trips are required.
TestAnElectionTimeoutMustSuitEveryLink failed 7 of 45 runs.

**Cause.** The health monitor's clock leaves out the time in which its node was held up. That suits suspicion, but the reported round trip used the same clock.
A ping's wait in the inbox was also measured to a later moment than the turn's. The command goes by each link's least trip, so one short reading decided.

**Fix.** The reported trip is timed by the monotonic clock, one ping after another. The wait in the inbox is measured to the turn's time.

**Cost.** Only pings on the control lane give a reading now. If a link gives none, the command takes its full 3 s.

**Tests.** TestAReportedTripIsNoShorterThanTheLinksThoughTheNodeWasHeldUp always fails without the fix. TestAnElectionTimeoutMustSuitEveryLink is unchanged.

**Checked** by a model that did not write the fix: the new test fails with the monitor's own clock put back. TestAnElectionTimeoutMustSuitEveryLink passed nine runs of nine on a loaded machine.
