# X12. An empty node joined another cluster

**How it showed.** One address in an empty node's `--join` had gone to another cluster, without TLS. The node joined whichever answered first, and could take the place of a stopped namesake there.
Its clients would then read and write the wrong cluster.

**Cause.** The node applied at all addresses at once, and never compared their clusters.

**Fix.** It asks each address for its cluster first, and applies only to the cluster that more of them name than any other. In a tie it waits, and says why.

**What stays open.** If only the stranger answers, the node joins it. It sees just what a node sees whose one live address is right and whose others are out of date, and the manual promises that one is enough.
An empty folder knows nothing of its cluster, so only a new flag that names the cluster could tell the two apart. Requiring a majority of `--join` would not help a node with one address.
TLS with an authority for each cluster prevents it. The other cluster loses no write, since it admits the node only beside a majority of logs.

**Cost.** One more call for each application. If silent addresses could change the choice, the first application waits up to four seconds for them.

**Tests.** TestAnEmptyNodeJoinsTheClusterThatMostOfItsHintsAreIn. TestAnEmptyNodeDoesNotJoinAStrangerWhileItsOwnClusterIsDown is expected to fail.

**Checked** by someone who did not write the fix: the first test fails with the count taken out. No sound fix was found for what stays open: the stranger too sees only addresses that it does not list. By the code, a node also joins strangers that hold more of its answering addresses than its own cluster does.
