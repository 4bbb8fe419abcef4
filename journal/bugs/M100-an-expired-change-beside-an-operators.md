# M100. A move's change can lack its true outcome if it expired and an operator made another

**How it showed.** In a unit test. The placement group is down for longer than the retention period while a change of the controller's is open, and that change's group serves. An operator changes the same group with `VERDICT change`.
The controller's change then ends as `expired`. If the operator made the very same change, it is reported as `committed`, at the position of the operator's. The members that are reported are right.

**Who found it.** The author of [M3](M3-committed-changes-were-reported-as-expired.md)'s fix recorded it as a limit. A model that did not write the change showed it.

**Cause.** The group has forgotten the ID, so the controller deduces the outcome from the members. They do not say which request made them.

**What was tried.** The controller was changed to deduce no `committed`. That ends the wrong position, but every change that did commit ends as `expired` again, which is M3, and M3's test failed.
The controller sees the same in both cases, so no rule of its own can tell them apart.

**Left to try.** Each group could keep the IDs of its last few changes of members beyond the retention period. That changes the snapshot's format, and was not built.

**What to do.** Send no `VERDICT change` while the placement group is down during a move. After `expired`, read the members in `status`.

**Test.** TestAnExpiredChangeHasItsTrueOutcomeThoughAnOperatorHasMadeAnother is expected to fail. It was not run on real processes.

**Ended:** Each group [keeps its last 64 changes of members](../87-a-group-keeps-its-changes.md).
