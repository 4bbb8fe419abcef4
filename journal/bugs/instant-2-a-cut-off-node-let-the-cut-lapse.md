# instant-2. One node that was cut off cost a backup its instant

**Found by** a model that tested the fixes to backups and carts. No release had it.

**How it showed.** The first node of `--addr` was cut off from its peers for 40 s of a backup. The others dropped their states, and the backup said that it had different instants.

**Cause.** The command told the nodes through that one that it went on, and turned to another only after an error. There was none.

**Fix.** It also tells them through each node in turn. **Cost:** twice as many of those calls.

**Test.** TestACutIsKeptThroughSeveralNodes.
