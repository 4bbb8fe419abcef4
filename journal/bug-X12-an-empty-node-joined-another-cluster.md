# X12. An empty node joined another cluster

**How it showed.** One address in an empty node's `--join` had gone to another cluster, without TLS. The node joined whichever answered first, and could take the place of a stopped namesake there.
Its clients would then read and write the wrong cluster.

**Cause.** The node applied at all addresses at once, and never compared their clusters.

**Fix.** It asks each address for its cluster first, and applies only to the cluster that more of them name than any other. In a tie it waits, and says why.

And `serve --cluster` takes the random name that every cluster already had. An empty node then applies to no other, however many strangers answer.
`init` and `restore` print the flag, and the manual, the example settings and the advice of `status` use it.
It governs only joining. A founding ignores it and a member only warns, since a restore makes a new name, and a stale flag must not keep that cluster down.

**What stays open.** Without `--cluster`, if only the stranger answers, the node joins it. It sees just what a node sees whose one live address is right and whose others are out of date, and the manual promises that one is enough.
An empty folder knows nothing of its cluster, so nothing but the flag can tell the two apart. The flag cannot be required: founders are started with `--join` before there is a name.
For the same reason it cannot protect a node that waits for `init`, nor one that another cluster's `init` lists. Requiring a majority of `--join` would not help a node with one address.
TLS with an authority for each cluster prevents it. The other cluster loses no write, since it admits the node only beside a majority of logs.

**Cost.** A flag, which must be changed after a restore. One more call for each application. If silent addresses could change the choice, the first application waits up to four seconds for them.

**Tests.** TestAnEmptyNodeJoinsTheClusterThatMostOfItsHintsAreIn and TestAnEmptyNodeJoinsOnlyTheClusterThatItIsGiven. TestAnEmptyNodeDoesNotJoinAStrangerWhileItsOwnClusterIsDown is expected to fail.

**Checked** by someone who did not write the fix, before there was a flag: the first test fails with the count taken out. No sound fix was found for what stays open: the stranger too sees only addresses that it does not list. By the code, a node also joins strangers that hold more of its answering addresses than its own cluster does.
