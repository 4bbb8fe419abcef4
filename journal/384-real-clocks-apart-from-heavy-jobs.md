# 384. Tests on real clocks run apart from the heavy jobs

**Problem.** Each of three runs of CI had one to three failures among 4,600 tests, and never the same ones. [Cores of their own](237-ci-in-lanes.md) had not kept the heavy jobs from the tests on real clocks:

- The planted bugs write gigabytes to the disk that all nodes sync to.
- The tests of `core/machine`, `core/health` and four other packages compute for minutes, and shared their four cores with real nodes. So did those of storage and of `server/api`.
- The machine was kept full, and its host then withheld up to 40% of its time. A thread of real-time priority that sleeps for 1 ms showed what that means.
  At 20 to 30%, four cores had 7 to 23 gaps of over 30 ms in 8 s, and the longest was 248 ms. A new cluster replaces a leader that is silent for 30 ms.

**Decision.** On 16 cores or more, all jobs without a clock end before the others start. Those wait for a quiet host, and then use half of the machine, but at least 16 cores.
Storage and `server/api` get four cores to themselves. No test, seed or limit has changed, and each job still runs once. A smaller machine runs both kinds together, as before, since it has no time to spare.

**Cost.** By the recorded times, a run on 32 cores takes about 50 minutes, and not 34. The goal was 15. A run that fails by chance costs more than that.

| Option | Verdict |
|---|---|
| All cores for the tests on real clocks | About 15 minutes less, but twice as many clusters would sync to one disk. |
| A busy loop of idle priority on each core, so that none has to be woken | Tried three times in turn, on cores that were nearly full already: 11 to 14 core-seconds were stolen with it, and 11 to 16 without. |
| Data in memory | It would make the tests easier. |
| A second try for a failed test | It would hide a bug that shows once in a hundred runs. |

**Not measured:** that the host withholds less from a machine that asks for less. We infer it from `.ci/await-quiet`, which keeps half of the cores busy, and found under 3% stolen in those same runs.
