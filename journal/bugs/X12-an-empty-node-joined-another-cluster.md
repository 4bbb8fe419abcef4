# X12. An empty node joined another cluster

**How it showed.** One address in an empty node's `--join` had gone to another cluster, without TLS. The node joined whichever answered first, and could take the place of a stopped namesake there.
Its clients would then read and write the wrong cluster.

**Cause.** The node applied at all addresses at once, and never compared their clusters.

**Fix.** It asks each address for its cluster first, and applies only to the cluster that more of them name than any other. In a tie it waits, and says why.

And `serve --cluster` takes the random name that every cluster already had. An empty node then applies to no other, however many strangers answer.
`init` and `restore` print the flag, and the manual, the example settings and the advice of `status` use it.
It governs only joining. A founding ignores it and a member only warns, since a restore makes a new name, and a stale flag must not keep that cluster down.

Without the flag, the node also shows its `--join` to the member that it applies at. That admits it only if most of those addresses have answered for the cluster or are in its map, or if the map lists the node's name at the node's address.
Only the node's own address is left out of that count. A stranger does not list the silent addresses of our cluster, so it no longer gets the node by being the only one to answer.

**What stays open.** Without `--cluster`, the node joins a stranger that has most of its `--join`, such as its only address. So it does if the stranger has one of them, and lists the node's name and address too.

**Why that cannot be mended.** In the first case, take an operator who wants this node to join the other cluster, and gives it those addresses. In the second, take that cluster's own node, emptied, whose other addresses are out of date.
The folder is empty in both histories, the flags are the same, and so is every answer and every disk in reach. So any rule acts alike in both, and in the twin the manual promises that the node joins.

One of the two promises must give way. The only other choice is to admit no empty node that lacks the flag. That could be built, since `init` and `restore` reach founders without `--join`.
But a founder's command line is written before there is a name. Every cluster that has not changed it since would stop mending emptied nodes, and would learn that when a disk is lost.
That would break a promise in a common fault to keep one in a rare fault, so it was not built. An operator who prefers the refusal has it with the flag.

The flag cannot protect a node that waits for `init`, nor one that another cluster's `init` lists.
TLS with an authority for each cluster prevents all of it. The other cluster loses no write, since it admits the node only beside a majority of logs.

**Cost.** A flag, which must be changed after a restore. One more call for each application. If silent addresses could change the choice, the first application waits up to four seconds for them.
A node at a new address needs the flag if half or more of its `--join` are silent and not in the map: removed nodes, or other names for nodes that are down. So do new nodes that list mostly each other. It says so. An application has one more field.

**Tests.** TestAnEmptyNodeJoinsTheClusterThatMostOfItsHintsAreIn, TestAnEmptyNodeJoinsOnlyTheClusterThatItIsGiven and TestAnEmptyNodeJoinsThroughTheOneAddressThatAnswers.
TestAnEmptyNodeDoesNotJoinAStrangerWhileItsOwnClusterIsDown was expected to fail, and now passes with only its mark removed. TestAnEmptyNodeDoesNotJoinAStrangerThatHasItsOnlyAddress is expected to fail.

**Checked** by a model that did not write the fix, before there was a flag: the first test fails with the count taken out. The check of `--join` against the map came of a later review, and was added by that reviewing model.

**Tested** by a model that did not write the fix: on real nodes, with one of four addresses in `--join` gone to a stranger, an empty node waited if its peers were down, or if it had `--cluster`.
But when all three started on empty folders without the flag, all joined the stranger, in 2 of 2 runs, since nodes that have no cluster were not counted. The one changed test lost only its mark, and is as strict.
That testing model's fix is in: such nodes now count, and TestAnEmptyNodeDoesNotJoinAStrangerBesideOtherEmptyNodes fails without it.

**Tested** by a model that did not write the fix: on real nodes, three that all started empty beside a stranger now wait. Without `--cluster`, and with every address in `--join`, one, two or three new nodes still joined a cluster of three, and so did two replacements at new addresses in one of five. Two new nodes beside a single member both waited, which is the stated cost.

**Ended:** an empty node joins only a cluster that it names. See [journal 84](../84-one-rule-for-empty-folders.md).
