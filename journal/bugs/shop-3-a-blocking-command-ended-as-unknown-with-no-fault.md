# shop-3. A blocking command ended as unknown with no fault

**Found by** a model that built a shop from the manual, and as wire-4 by a model that tested the clients and connectors.

**How it showed.** `XREADGROUP … BLOCK` outlasted the package's timeout. In Node it also held up the seats that shared its connection.

**Cause.** The server lets a write with an ID block for 5 s, which is also the default timeout. Node had since got a connection for each such command, but only if its name was in upper case.

**Fix.** Each package adds the time that a command may block to its timeout.

**Cost.** With a frozen proxy, such a command ends that much later.

**Test.** TestThePackagesAllowForTheTimeThatACommandBlocks.
