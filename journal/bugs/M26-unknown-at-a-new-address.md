# M26. A node that restarted at a new address said `unknown` in a healthy cluster

**How it showed.** Found by a testing model, on real processes. In 6 of 36 restarts at a new address, every write at that node got `unknown` for 1.5 s or more. No link was cut.

**Cause.** Peers answer a node at the address in the map. A node that had moved asked one address, at random, to list it, and then slept for 1.5 s.
That address could be its own, from `--join`, or that of a node that was down. Meanwhile it took writes, and could hear no answer.
There was a second way: the peer first asks the old address whether a twin runs there, and waits a second if that is silent.

**Fix.** The node asks four other addresses at once, and again after 0.1 s, 0.2 s and so on, up to the old interval. It waits for none of them.
Until the map has its new peer address, it treats commands as a starting node does: they wait, or get `NOTREADY`.
That ends after 3 s, since the old address may still lead to the node. If it does not, the node is by then really cut off.

**Cost.** A node whose peer address has changed serves no client until it is listed, or for 3 s. A move takes a few more calls. No format changes.

**Tests.** TestANodeAtANewAddressTakesNoWriteBeforeItsPeersCanAnswer gets `UNKNOWN` without the fix. TestANodeDoesNotAskItselfForNews covers the choice of peers.
The testing model's script saw no `unknown` in 24 restarts, half of them with a node down. Not checked: many nodes that move at once.

**Tested** by a model that did not write the fix: on five real nodes, the first case gave no `unknown` in 12 moves with a node down. Nor did 12 rounds in which two nodes moved at once under load, some with silent old addresses or a stop during the wait; the first write took 1.1 s at most. A move while the placement group has no leader was not tried.
