# F21. The load generator resent a cancelled ID for ever

**Found by** CI. TestBenchFaultsServesEverythingAndCleansUp failed once, with one write that was never served. It then passed twelve times.

**Cause.** Since [history-10](history-10-unknown-without-a-fault.md), the Go client cancels a write shortly before its timeout. That test's timeout is 100 ms, so now and then a cancellation won. `--until-served` sent every refused write again under the same ID, which is void after `cancelled`, `sealed` or `no-room`.
The failed run's record was not kept, so this is inferred: a planted cancellation gives the same result.

**Fix.** The generator takes a new ID after those three reasons, as the manual tells gateways to. The write's latency still counts from its first attempt. The test is unchanged.

**Test.** TestASaleSendsACancelledWriteAgainUnderANewID.
