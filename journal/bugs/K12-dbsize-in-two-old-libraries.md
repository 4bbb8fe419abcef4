# K12. `DBSIZE` is wrong in two old libraries

Open. [A23](A23-a-cluster-client-missed-groups.md) has who found it, and the cause: go-redis v8 and redis-py 4 send no handshake, and add up what every master says.

**Left to do.** A node of a cluster should always refuse the plain form, and name `DBSIZE ALL`. That was built once and taken back, because it breaks `redis-cli DBSIZE`. But an error is better than a wrong number.

**Expected to fail:** TestASizeThatMayBeAddedUpIsRefusedWithoutAHandshake
