# X5. A stranger at one `--join` address stopped every node at a cold start

**How it showed.** One address in `--join` had gone to another cluster. After a power cut, each node found that one foreign and the others down, and exited. The cluster stayed down until someone edited the flag.

**Cause.** The check is for a wrong `--data`. It counted a hint that did not answer against the node, and believed a refusal that comes before TLS.

**Fix.** A node at the peer address that its own map lists only warns, even if every hint is foreign. It still stops if it is at another address, all its hints are foreign, and it has no TLS.
That cannot prevent a cold start, because a node that has moved is of no use until the placement group has a leader without it. (The exception is a cluster with one replica, whose placement node has just been moved.)

**Cost.** A node that is given the folder of a namesake from another cluster, which once ran at the same address, now runs as that cluster's node, with a warning. Its new neighbours refuse it.

**Tests.** TestAStrangerAtOneJoinAddressDoesNotPreventAColdStart and TestAStrangerAtTheOnlyJoinAddressDoesNotPreventAColdStart. TestDataFolderKnowsItsOwner has the case that still stops.

**Checked** by a model that did not write the fix: TestAStrangerAtTheOnlyJoinAddressDoesNotPreventAColdStart fails if the node stops again. Reading the code found nothing more.
