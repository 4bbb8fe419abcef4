# G4. In the Node example, one waiting group stopped the writes of all groups

**How it showed.** A hold in a group that waited for a node ended as `Unknown`, rightly. From then on, so did holds in sound groups.

**Cause.** The example had one connection to each node, and replies come in order. The hold was tried on each in turn, and the timeout of ioredis does not close a connection.

**Fix.** Each command has a connection to itself, from a pool, and one that fails is closed. The guide says the same for node-redis and rueidis, which were not tried.

**Cost.** The example opens as many connections as it has commands at once.

**Tests.** TestTheNodeExampleOutlivesOneWaitingGroup.

**Checked** by a model that did not write the fix: its test passes, and fails with the example of 2cad112. The other libraries were not tried.
