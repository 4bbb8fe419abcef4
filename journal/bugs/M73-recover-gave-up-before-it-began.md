# M73. With a long election timeout, `recover` gave up before it began

**How it showed.** With an election timeout of 30 s, `recover --yes` ended with "no answer" after its default 2 minutes.

**Who found it.** A testing model, on real processes.

**Cause.** The node watches for at least four election timeouts before it acts, and the command's wait did not grow with them.

**Fix.** Unless `--timeout` is given, the command asks for the election timeout, and adds 30 of them.

**Cost.** One more question, for which it waits up to 10 s.

**Test.** TestRecoverWaitsLongerIfTheElectionTimeoutIsLong fails without the fix. The first case was run again.

**Tested** by a model that did not write the fix: the first case ran once on real nodes. `recover --yes` succeeded after 142 s, and every key was served.
