# M79. A copy of a folder was not refused while its original ran at an unlisted address

**How it showed.** Found by a testing model, on real processes, while trying to break the fix of [M63](M63-nodes-at-new-addresses-were-taken-for-down.md). A node had moved while the placement group was down. A copy of its folder was not refused, and a copy at the listed address made the original stop.

**Cause.** The check for a twin asked only the listed address.

**Fix.** It asks where the node is known to be.

**Cost.** None measured. Of two such processes, a peer keeps the one that it knew first, which need not be the original. The manual forbids copies.

**Tests.** TestACopyIsRefusedWhileItsOriginalRunsAtAnUnlistedAddress fails without the fix. In the testing model's case both copies were refused, and no member stopped.

**Tested** by a model that did not write the fix: on real processes with TLS and under load, a copy was refused at the listed address and at a third, while its original ran at an unlisted one. No member stopped, and nothing was lost.
