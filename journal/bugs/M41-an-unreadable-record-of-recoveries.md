# M41. A node that could not read `claims` or `given-up` did not say what to do

**How it showed.** Found by a testing model, by reading, and shown by a unit test. A read error on either file stopped the start with a bare `input/output error`. The manual had no row for that.

**Cause.** The error was passed on as it came.

**Fix.** The node still does not start. Those files keep it from reviving a group that was recovered, and a node that is down is safe.
The error and the manual now say to mend the disk or empty the whole folder, and not to remove the file alone. [S51](S51-lost-claims-and-the-last-copy.md) has since changed that advice.

**Cost.** None. To start with every replica set aside would spare the operator that step, and was not tried.

**Tests.** TestANodeThatCannotReadWhatItKnowsOfRecoveriesSaysWhatToDo fails without the fix.

**Tested** by a model that did not write the fix: on real nodes, a read error on either file stopped the start with the new advice, and the node with `claims` served again once it could read it. A file that is damaged is still taken for an empty one. For `claims`, that let a second lossy recovery void the first without `--abandon`, in 3 of 3 runs. For `given-up`, the old group revived with three of five nodes damaged at once, and not with one or two.
The fault with a damaged `claims` is [S43](S43-damaged-claims-were-forgotten.md), and is mended.
