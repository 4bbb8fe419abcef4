# conn9-2: BullMQ ran a job that had succeeded again, and then called it failed

- **Found by** a model that tested the clients and connectors, with `removeOnComplete: {age}`.
- **It showed** as 9 runs of 3 jobs that always succeed, once 500 completed jobs had passed that age together.
- **Cause.** `moveToFinished` paid 317,000 steps for its source, and then removed up to 1,000 old jobs. BullMQ takes that script's error for the job's.
- **Fix, cost and tests.** Those of [conn9-1](conn9-1.md).
