# X14. A flood on the peer port could still use up a node's files for a moment

**How it showed.** TestClientsCannotUseUpANodesFiles failed once in CI, at c3d38f1: the node logged `too many open files` for the peer port.

**Cause.** A connection took its seat in the lobby only once its own goroutine ran. On a busy machine the accepting loop was far ahead of those goroutines, so the lobby's bound did not hold.

**Fix.** The accepting loop seats each connection before it accepts the next, as on the other two ports.

**Cost.** None expected; not measured.

**Tests.** TestClientsCannotUseUpANodesFiles, unchanged. It shows the bug only at times. Nobody else has tried to break this fix yet.
