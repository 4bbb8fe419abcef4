# M72. Nodes that named their cluster, and had started on empty folders, advised `init`

**How it showed.** All nodes started on empty folders by mistake, with `--join` and `--cluster`. They said to run `init`, or to give those two flags. An `init` would have founded an empty cluster at the same addresses.

**Who found it.** A testing model, on real processes.

**Cause.** One message served every empty node that no member had answered.

**Fix.** With `--cluster`, it says to check `--data` and its volume, or else `--join`.

**Cost.** None.

**Test.** TestAnEmptyNodeThatNamesItsClusterDoesNotAdviseInit fails without the fix. The first case was run again.

**Limits.** `init` still ignores `--cluster`, as a restore onto the same nodes must.

**Tested** by a model that did not write the fix: the first case ran once on real nodes. Neither `status` nor `/readyz` advised `init`.
