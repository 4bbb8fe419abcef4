# M78. After a short stall of the first address, a command acted on another cluster

**How it showed.** Found by a testing model, on real processes, while trying to break the fix of [M62](M62-a-silent-first-address.md), which caused it. The second address of `--addr` had gone to another cluster, and the first node stalled for 0.6 s. `pause` paused the other cluster.
The testing model also suspected that a wrong password at a later address ended a command which a slow first node would have served. A test showed that.

**Cause.** After 300 ms the first answer to a greeting decided, whichever cluster it came from.

**Fix.** A node is used ahead of a silent address only if its map lists that address, or one with the same port and a common IP address. Otherwise the silent one keeps its turn. After 10 s, or at the timeout, the command ends, says that nothing was sent, and names both.
Only `status` goes on, after 2 s, since it changes nothing and names its cluster. A refused greeting ends a command only if no earlier address is still silent.

**Cost.** One more round trip after a silent address. If the cluster does not list that address, the operator must leave it out: that is so for a node that was removed, for a proxy, and for `init` and `restore`, whose nodes have no map yet.

**What is left.** As before M62, an address that refuses the connection, cannot be routed to, or says `NOTREADY` is passed over for any node. `--addr` must name nodes of one cluster, and the manual says so.

**Tests.** TestACommandDoesNotPassOverASilentAddressForAnotherCluster fails without the fix. The stand-in nodes of M62's tests now give a map that lists the earlier addresses; their cases and checks are the same.
The testing model's case paused the right cluster, 3 times of 3. TLS was not run, and the end after 10 s has no test.

**Tested** by a model that did not write the fix: on real processes, with and without TLS, a silent first address, given by number or by host name, was passed over for its own cluster and never for another; the command then ended after 10 s. The first case paused the right cluster, 3 times of 3.
By reading, M62's changed tests are as strict as before, and another cluster that still lists the silent address would get the command.
