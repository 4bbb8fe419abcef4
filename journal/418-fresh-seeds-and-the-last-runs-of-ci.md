# 418. Fresh seeds, and the last runs of CI

## Seeds

The aim was 100,000 fresh seeds after the last fix. **Only 28,000 ran,** from 41,000,000 on, and only 4,000 of those after it.
A seed now plays over a dozen scripts and costs about 1.5 core-seconds, so the aim needs 40 core-hours. They ran at idle priority beside other work, each 2,000 on the newest commit.
I profiled the simulator in the hope of doubling that. No function has a tenth of its time, so I left it.

One seed failed, with a late answer: [removed-1](bugs/removed-1-a-removed-voter-made-a-majority.md). The 16,000 that ran with its fix passed. The later fixes are in sockets, which the simulator lacks, or leave its digest the same.

## CI

The first whole run with [the new order](384-real-clocks-apart-from-heavy-jobs.md), at 94e487b8, took 49 minutes. Two of 4,648 tests failed, and both are old ones.

| Test | Cause | Change |
|---|---|---|
| TestALatePlainWriteDoesNotOutliveAFreeze | A bug: [distance-1](bugs/distance-1-a-freeze-passed-for-distance.md) | The system, in part |
| TestAClusterWhoseLinksHaveOutgrownItsElectionTimeoutCanBeBroughtBack | It needs a cluster that has stopped serving, but a leader that had just been elected stayed in office. Why is not known. | If the cluster still serves, the test restarts its nodes. [A second model checked that.](416-a-check-of-the-last-changed-tests.md) |

So running the real clocks apart did not end failures by chance: this run had two, where the three before had one to three. The wait for the slowest job without a clock costs about four minutes of a nearly idle machine.

The second run, at 6b44c58f, left out the planted bugs, the seeds, the proofs and the fuzzers. Of its ordinary tests one failed: TestAFlushStopsOnceItsClientHasLeft allowed one page of deletions, and took a page for 1,000 keys.
A page had 1,001 in one of 240 further runs. The test now asks for that page's length first, and passed all 240. No second model has checked that change.

Its large tests passed. **Its timed step missed:** with 20,000 forwarded holds pending, the last verdict of three kills took 520 ms, where 400 are allowed. The first run had 203.
The step had waited 49 s for the host to become quiet, so a stall is my guess, but nothing measured one. Two more runs on a quiet host gave 123 and 132 ms. That is no fix, and nothing was changed.
