# 420. A run of CI in half the time

**Problem.** A whole run took 47 minutes on 32 cores, and a change needs two. It used 32,000 s of processor time, which is 17 minutes of that machine. The planted bugs took 10,800 s of that.

| Phase | Was | Why | Expected |
|---|--:|---|--:|
| The build | 46 s | | 46 s |
| Jobs without a clock | 900 s | The planted bugs had 16 cores, and ended alone. | 500 s |
| Ordinary tests on real clocks | 1,160 s | They had 16 cores, and used a third of those. | 580 s |
| Large tests | 510 s | Likewise | 260 s |
| Timed runs, and waits for a quiet host | 230 s | | 140 s |

The last column is computed from the jobs' times, and adds up to 25 minutes. We had only seven cores to measure on.

## Changes

- **A script that has caught a planted bug runs ahead** (`hunt_test.go`). Most bugs show in one script of fifteen, and the search played all. It still needs five failing seeds among the same 10,000.
  The whole step took 3,970 s of processor time. Seeds were 1.4 times as quick on that day's host, so the gain is about a half. Five bugs must break a named invariant among their first catches, and keep the old order.
- **The planted bugs and the seeds fill idle time,** on all cores, beside the other jobs without a clock.
- **Tests on real clocks use all cores,** still with nothing heavy beside them, and each with the cores that it had. They keep about 11 of 32 busy.
  [384](384-real-clocks-apart-from-heavy-jobs.md) gave them half, in the hope that a host withholds less from a machine that asks for less. It did not measure that, and [failures by chance went on](418-fresh-seeds-and-the-last-runs-of-ci.md). The risk is that twice as many clusters sync to one disk.
- **A job that hangs gets `SIGQUIT`,** so that Go programs print their stacks. That is after six minutes, or four times its line in `.ci/times`, and later below 16 cores. A seed that has run for three minutes prints its number.
- **A failure is printed at once,** and again at the end.
- **A skip fails its job,** unless `.ci/skips` has its reason.
- A machine with under eight cores still passes without six steps, since two cores would need hours for them. Its last line now says that the run was not whole.

| Option | Verdict |
|---|---|
| Record the seeds that catch each bug | Nearly free, until any change to the core changes every run. |
| After the first catch, play only that script | No gain on average if several scripts can catch the bug, and a long tail. Argued. |
| Tune the collector, or the simulator | The collector is at 1,000% already, and no function has 4% of a profile. |
| Heavy jobs at idle priority beside real nodes | About eight minutes less, but that is the full machine of 384. |
