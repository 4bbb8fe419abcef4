# S120. A write that was lost with a site whose clocks were fast can be denied, and executed again

Open.

**How it showed.** All nodes and the gateway were 120 s fast. A write committed 65 s after a backup. The site was lost, and the backup was restored with right clocks.
`FATE` then said `not-applied` of that write, and a resend was executed. A lossy recovery did the same. Both should say `EXPIRED`.

**Who found it.** A testing model, on real processes.

**Cause.** IDs are fenced off up to 61 s beyond the present, or beyond the copy's group time. This ID was later than both.

**What was tried.** A replica was changed to say `EXPIRED` of any absent attempt in a term from before the first recovery. That mended `FATE`, but not the resend.
It also told a new write `EXPIRED` after any ordinary recovery, if its client still knew the old term. TestANewWriteThatIsFencedToATermFromBeforeARecoveryIsNotApplied failed, so it was not kept.

**Why no fix is whole.** The clocks can go wrong after the copy was made, as they do in the tests. Nothing that survives then knows of it, and the resend looks just like a new write.

**Left to try.** Neither of these was built, and each mends only a part. A restore could add the lead that the backup shows, if the machine that took it had a right clock. And the rule above could be kept to `FATE` alone, which needs a new field in the log's state and in a question.

**What to do.** If the old clocks may have been over a minute fast, let the gateways drop their open IDs before they use the new cluster.

**Tests.** TestALostWriteOfAFastSiteIsNotCalledNotApplied and TestALostWriteOfAFastSiteIsNotExecutedAgain are expected to fail.

**Ended:** `FATE` and `REQ id SINCE t` go by the term, and a bare ID is a limit; see [entry 81](../81-say-only-what-is-known-of-an-id.md).
