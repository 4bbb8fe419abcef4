# K55. A leader that runs long scripts passes for starved

**Found by** a model that listed the tests which fail by chance.

**How it shows.** The case of TestRunawayScriptsCauseNoElection with one group loses a leader at times. It did so once on a machine that ran little else, and in one of six runs on eight cores.
With seven copies at once on 32 cores, all seven failed, and so did all seven of 2f2402b1.

**Cause, in part.** In those runs, each suspicion that we read came from the processor time that the leader said it was denied: 34 to 66%, against a limit of 25%. Its pings and its data lane were prompt.
Why the kernel kept its threads waiting, with most cores idle, was not traced.

**Not mended,** and the test is unchanged.
