# figures-1. An empty sale met its target

**Found** on a starved host, where `bench faults` printed "met" with no figures in three runs.

**The cause.** A stretch without operations has a slowest latency of zero, which is within any limit. Why those sales were empty was not traced.

**The fix.** A row misses `measured` unless the usual time and each fault have an operation.

**Test.** Three cases of TestTargets in `impact`.
