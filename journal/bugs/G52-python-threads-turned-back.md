# G52. Threads that shared the Python example kept returning to a frozen node

**How it showed.** 20 threads shared one `Seats`, and the node in use, one of five, was frozen. Over half of all holds then took more than a second, and some ended as `Unknown`.

**Who found it.** A testing model, on real processes.

**Cause.** Every thread that timed out moved the shared turn on by one. If their number was a multiple of the number of nodes, it ended where it began.

**Fix.** A thread moves the turn on only if no other has, as in the Node example. It costs nothing.

**Test.** TestThreadsThatShareThePythonExampleLeaveAFrozenNodeTogether fails without the fix. The first case was run again, and no hold took over a second from 3 s after the freeze.

**Tested** by a model that did not write the fix: the first case was run with 20 and with 50 threads. From 3 s after the freeze, none of 55,000 holds took much over 0.1 s. Other faults were not tried.
