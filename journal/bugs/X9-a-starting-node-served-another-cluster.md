# X9. A starting node could serve a call from another cluster

**How it showed.** A test connected from one cluster to a node that had not joined yet, let that node join another, and then sent its request. It was served.
In service this needs a reused address, and no TLS or a shared authority. A foreign `join` could then have changed the map.

**Cause.** The caller was judged once, before the handshake, and a node without a cluster welcomes every call.

**Fix.** The caller is judged again when its request has come, and once more by each verb that needs a member, after it has seen that the node is one.
A node never changes its cluster, so no gap is left. This also covers an empty node, whose cluster no record could have told beforehand.

**Cost.** None that was measured. No format changes.

**Tests.** TestACallOfAnotherClusterIsNotServedOnceTheNodeHasJoined and TestAVerbIsNotServedForAnotherClusterHoweverLateTheNodeJoins.

**Checked** by a model that did not write the fix: each test fails with its own check taken out. Reading the code found nothing more.
