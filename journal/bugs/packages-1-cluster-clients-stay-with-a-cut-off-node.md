# packages-1. Stock cluster clients stay with a node that is cut off

**Expected to fail:** TestANodeThatIsCutOffSendsClusterClientsElsewhere.

Open. No answer is wrong.

**Who found it.** A model that tested the client packages.

**How it shows.** One node of five was cut off from its peers. For keys that it had led, rueidis, node-redis and redis-py got `unknown` for all of 40 and 70 s, and go-redis for 56 s. The same loop over plain connections paused for 0.7 s.

**Cause.** These libraries fetch the slots again on `MOVED` or a broken connection, and get neither. The node also lists itself for every group whose leader it does not know, which is the part that the test shows.

**Options,** only argued. `MOVED` and a closed connection are just what makes these libraries resend plain writes, so either would trade a wait for a write that runs twice.
Listing other nodes does not help by itself, since the libraries do not ask. Nothing at the node can help if it is frozen.

The manual now advises plain connections or the proxy.
