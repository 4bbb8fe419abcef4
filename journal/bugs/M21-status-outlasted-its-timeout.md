# M21. With a long election timeout, `status` gave no answer during an election

**How it showed.** With an election timeout of 4 s, one of five nodes was frozen and the other four were restarted. `verdict status` gave up after its 10 s, with `no answer`.

**Who found it.** A developer, while working on the disks' bugs.

**Cause.** While a group is electing, a node surveys, waits for an election timeout and surveys again. A survey waits up to 4 s for a silent node whose link has not been timed.

**Fix.** The pause is at most 4 s. If the second survey has not ended 8 s after the first began, the first is the answer. The case above now answers in 8 s.
The first survey is never cut short, since that would call slow nodes down. On very slow links it can still need a longer `--timeout`, as the fault model says.

**Cost.** In those cases `status` can show an election that has just ended, and a command that moves replicas can be refused for it.

**Tests.** TestASecondSurveyDoesNotOutlastACommandsTimeout, on a simulated clock. It fails without the limit.

**Tested** by a model that did not write the fix: the first case was run twice on real nodes with an election timeout of 4 s, and twice with 10 s. `status` answered in 8.1 to 8.3 s each time.
