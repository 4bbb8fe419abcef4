# F4. The tests of `recover` raced with the balancer

**How it showed.** Under the race detector, three tests of `recover` failed in 2 of 5 runs of `e2e`: `verdict status` exited with 1 just after the recovery.

**Cause.** The tests were wrong. After a recovery the balancer hands groups over, one after another. `status` looks twice, and may meet a handover each time. It then truly says that a group has no leader.

**Fix.** The tests pause placement before the fault. Their assertions, load and timing are the same.

**Cost.** These three tests no longer have the balancer at work during a recovery. The audit's plan `power-cuts` still has.

**Tests.** A model that did not write the change compared the two forms, with a `recover` that does not wait for the groups to serve. Neither form noticed it, in two runs each,
because the election is over before `status` looks again. So the new form is as strict as the old, and neither is strict about that wait.
