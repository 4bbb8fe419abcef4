# 237. CI in lanes

**Problem.** `.ci/run` took 36 minutes on 32 cores, and stopped at its first failure. It refused two of four submissions over tests that fail by chance.
Most of the time was chains: 96 ordinary and 40 large tests of `e2e` lack `t.Parallel`, so each waited for the one before it, and the race step repeated most of them.

## What there is to do

Measured on a machine that other work kept two to five times overloaded, so the times are rough.

| Work | Processor time | Time, if one runs after another |
|---|--:|--:|
| `e2e`, the tests without `t.Parallel` | 470 s | 400 s |
| `e2e`, the others | 760 s | 1,260 s |
| The simulator's package | 830 s | |
| The 74 large tests | 1,660 s | 2,200 s on two cores |
| The planted bugs | 4,800 s | |
| The proofs | 2,090 s | |
| 3,000 seeds | 1,730 s | |
| The 20 fuzzers | 1,110 s | |
| The race detector, without the parallel tests of `e2e` | over 1,900 s | |

These add up to 15,000 s, and with the builds and the rest to perhaps 19,000: ten minutes of 32 cores, and over two and a half hours of two. The old script cannot have passed on two cores in 90 minutes either.

## Options

| Option | Verdict |
|---|---|
| Four fixed shards of `e2e`, by recorded times | A list to keep, and a shard that ends early helps no other. |
| `t.Parallel` everywhere | It puts fault tests beside any load, which changes what they test. Eleven tests without faults got it. |
| All steps at once, on shared cores | The simulator then starves real nodes, as in [F8](bugs/F8-tests-that-failed-on-a-starved-machine.md). |
| **A queue of jobs, each with assigned cores** | Chosen. A process for each test costs little once the binaries are shared. |

A job is a package, a test of `e2e`, or a script. The names of the tests come from the built test binary, and a job fails unless its output has its test's result.
A test's own source says what it bears:

| Job | Gets |
|---|---|
| A test of `e2e` without `t.Parallel`, and `internal/server` | Four cores to itself |
| A test with `t.Parallel` | Four cores, among four jobs; among two under the race detector |
| Another package | Four cores, among three jobs |
| A large test | Eight cores: alone, or among four if it is parallel |
| The simulator, the proofs, a fuzzer | Cores that no node has. Under 16 cores: all of them, at the idle priority. |
| A timed run | Sixteen cores, with no other step running |

All nodes share one disk. The planted bugs and the builds write gigabytes, so the large tests run after them, beside only the proofs and the seeds, which write nothing.
Data stays on the real disk: in memory the tests would be steadier, but easier.

**Wrong guesses.**

- Each package first had four cores to itself. Many only wait: `client` took 39 s, and 6 s of processor time.
- The widest jobs first started first. A parallel large test of 384 s then started last, and ended the run alone. Jobs of over a minute now go first.
- Large tests were to get four cores. TestRunawayScriptsCauseNoElection had a read refused when other tests were started on its two cores, as in [200](200-tests-on-real-nodes-under-load.md). They had a whole machine before, so they get eight.
- Three tests were to share a lane under the race detector. On a lane of two cores, TestAScriptLoadedAtAProxyRunsInOrderThroughAFailover then had a script refused as overloaded, and TestEveryPieceOfAPipelineIsTimedFromWhenItCame a write, in two runs of two. Both are true answers that those tests do not accept, and both tests are unchanged. The second passed eight runs of eight with two cores or more. Two share a lane now.
- The old script counted the races in storage as work without a clock. At the idle priority, a store took over its 3 s to close, and TestPackingTokensChangesForNoMixWhichLogCounts failed. They now have cores of their own.
- Compiling a planted bug with `GOGC=800` took 17.7 s of processor time, against 19.4. That is too little to keep.
- A folder for each job made one test's socket path too long. That test now uses a socket without a path.

## The time on 32 cores

The jobs' times, multiplied by the cores that they hold, predict about 20 minutes: one to build, twelve for the first steps, six for the large tests, and one for the timed runs. The goal was 15.
The difference is mostly cores that a test holds and does not use. Four cores for a large test would save two minutes, at the risk that is described above. To run the simulator at the idle priority on the nodes' cores would save about four.

## Two cores

`tests` took 22 minutes without the simulator's package, `large` 21, and `upgrades` 8. `chaos` passed. The two runs of `bench faults --strict` missed their limits, and so did those of 1b9dac7c:

| Two busy cores | Now | 1b9dac7c |
|---|--:|--:|
| `backlog`: the last verdict | 407 ms | 577 ms |
| `pending`: holds refused | 7,328 | 10,431 |

On six busy cores both met them, with last verdicts at 113 and 207 ms.
Wider limits or fewer seeds would pass under the old names while checking less. Instead a machine with under eight cores leaves out `race`, `seeds`, `plant`, `proofs`, `fuzz` and `timed`, and its summary says so.
A change must still pass all steps on a large machine before a release.

## What runs, before and after

| Step | Before | After |
|---|---|---|
| `tests` | Every test of `go test ./...`, 441 of them in `e2e` | The same, and the new ones |
| `race` | `-race -short`, all packages but the simulator | The same. `e2e` had eight tests at once on all cores. |
| `large` | 74 tests | 74 |
| `seeds`, `plant`, `proofs` | 3,000 seeds; every bug; 478 obligations | The same |
| `fuzz` | 20 fuzzers, 50,000 inputs each | The same |
| `timed`, `chaos` | Three commands, on all cores in turn | The same commands, on 16 cores each |
| `upgrades` | Folders of d6876b1; rolling from 7ce2934a and d0d74786 | Folders of d6876b1; rolling from 1b9dac7c, with the large cases too. The levels of the two others no longer serve. |
