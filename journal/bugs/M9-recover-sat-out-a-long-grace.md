# M9. With a long `grace`, `recover` hung

**How it showed.** After a power cut, four of five nodes were back, so the groups waited for a grace period of an hour. `recover --yes` timed out, and did nothing.
`grace` could not be shortened, since that needs the placement group. With only three nodes back, the command worked at once.

**Cause.** If a group could elect a leader by itself, `recover` first slept for the whole grace period, to spare the operator a needless word.

**Fix.** It sleeps for at most 15 s of it. The operator then vouches for the restarted disks, which the plan names.

**Cost.** With a longer `grace`, `recover --yes` vouches for disks of a group that would in the end have served without that.

**Tests.** TestRecoverDoesNotSitOutALongGrace.

**Checked** by a model that did not write the fix: the test fails without the fix, held when repeated, and differs from the given one only in its marks.
