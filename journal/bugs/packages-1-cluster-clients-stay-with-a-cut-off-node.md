# packages-1. Stock cluster clients stay with a node that is cut off

The node's part is mended. The rest is in the libraries. No answer is wrong.

**Who found it.** A model that tested the client packages.

**How it shows.** One node of five was cut off from its peers. For keys that it had led, rueidis, node-redis and redis-py got `unknown` for all of 40 and 70 s, and go-redis for 56 s. The same loop over plain connections paused for 0.7 s.

**Cause.** These libraries fetch the slots again on `MOVED` or a broken connection, and get neither. The node also listed itself for every group whose leader it did not know, so a client that did ask it sent it everything.

**Fix.** If most of a group's voters are silent, and the node [hears no leader of any group](instant-4-dead-nodes-were-listed.md), `CLUSTER SLOTS` names one of those voters. **Cost:** if they are really dead, a cluster client gets errors from connecting in the place of `REFUSED`.

**Why no node can mend the rest** (argued). A frozen node says nothing at all. One that is cut off has only those two ways to make a library ask.
A cluster client's connections for data say the same as a plain client's, so whatever the node does, it does to both. A plain client cannot follow `MOVED`.
A connection that is closed in the place of a reply withholds the promised `unknown`, and makes these libraries resend plain writes.

The manual advises plain connections or the proxy.

**Test.** TestANodeThatIsCutOffSendsClusterClientsElsewhere.
