# F22. A test forbade a rightful cancellation

**Found by** a run of the process tests on four busy cores.

**How it showed.** TestTheClientKeepsResumedWritesForAWaitingGroupToItself failed, with writes that were `cancelled`.

**Cause.** It sends 80 MB under chosen IDs to a group without a leader, and demanded that all commit. But a node must cancel what cannot commit within two timeouts of the election. So the test measured the machine's speed.

**Fix.** It accepts cancellations for as many writes as it allows to wait at the nodes, and demands that each then commits under a new ID. Its other checks are unchanged.
