# X14. A flood on the peer port could still use up a node's files for a moment

**How it showed.** TestClientsCannotUseUpANodesFiles failed once in CI, at c3d38f1: the node logged `too many open files` for the peer port.

**Cause.** A connection took its seat in the lobby only once its own goroutine ran. On a busy machine the accepting loop was far ahead of those goroutines, so the lobby's bound did not hold.

**Fix.** The accepting loop seats each connection before it accepts the next, as on the other two ports.

**Cost.** None expected; not measured.

**Tests.** TestClientsCannotUseUpANodesFiles, unchanged. On a busy machine it failed 6 runs of 30 without the fix, and none of 30 with it.

**Checked** by a model that did not write the fix, by reading and with the transport's tests: no deadlock and no lost seat. A flood may now push out an honest peer a little sooner, which was not measured.
