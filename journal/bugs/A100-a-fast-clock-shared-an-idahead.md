# A100. A node with a fast clock still let a valid resend share an `IDAHEAD`

**How it showed.** In a unit test of the limit that [A90](A90-a-resend-shared-an-idahead.md) had recorded. A node has no estimate of group time, and its clock is as fast as its client's.
Two copies of a write are taken while their ID is 61 s ahead. A third comes when it is 59 s ahead, and got `IDAHEAD`. It was not executed, but the reason was false.

**Who found it.** The author of A90's fix, by argument. A model that did not write the change showed it.

**Cause.** Without an estimate, the node judged the ID by its own clock.

**Fix.** A proposal is shared only if its ID is within a minute of a reading of group time, as in [A101](A101-an-estimate-hid-that-a-write-was-ahead.md). Otherwise the node asks for one. Its own clock is not used.

**Cost.** At a node that has had no reading for a minute, the resends that are taken during that round trip are each forwarded. So are those that are taken before its group's first leader. Speed was not measured. No format changes.

**Tests.** TestAResendDoesNotShareAnIDAHEADAtANodeWithAFastClock fails without the fix. TestResendsAreSharedOnceTheirNodeHasAskedForGroupTime holds that the sharing resumes. The case was not run on real processes.

**Tested** by a model that did not write the fix: A90's first case still passes on real processes, in 2 runs of 2. Three tries at a node with a fast clock and no replica did not set up this case, with the fix or without it. So the fix itself was only read.
