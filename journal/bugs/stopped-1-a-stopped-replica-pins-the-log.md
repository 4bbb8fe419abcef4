# stopped-1. A stopped replica pins its node's log

**Open, and no test shows it.**

**Found by** the models that worked on [consensus-1](consensus-1-two-histories-unnoticed.md), whose fix stops a replica that has another history. It was not reproduced for this entry.

**Cause.** A node's replicas share one log, and the stopped one does not release its part. So that log can be expected to grow.

**Not mended.**
