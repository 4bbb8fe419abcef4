# tools-7. An empty node that was first in `--addr` blocked `status` and `recover`

**Found by** a model that tested the operator's tools.

**How it showed.** After a power cut in which that node lost its disk, both commands said only that it belongs to no cluster. It was waiting for the recovery that it blocked.

**Cause.** It answered `ERR`, and a command goes on to the next address only after `NOTREADY`.

**Fix.** Every verb that needs a member now gets `NOTREADY` there, with the same words.

**Cost.** As after any `NOTREADY`, the next address is trusted to be of the same cluster, unless `VERDICT_CLUSTER` is set.

**Tests.** TestACommandPassesOverAnEmptyNode.
