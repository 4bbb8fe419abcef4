# suspect-11. `SCAN … TYPE` killed a proxy of 1b9dac7c

**How it showed.** Once a cart had been sold, such a proxy panicked. Its `CANCEL` gave `[1]` for the reply `[1, [f, v], 2]`.

**Who found it.** A model that tested suspected losses on real processes.

**Cause.** Nodes gave it types and kinds of reply that it lacks.

**Fix.** From level 12 on, a proxy gets neither until its connection has shown that it knows collections. A listing is refused, and a reply is withheld, so that the proxy says `COMMITTED`. [The options](../470-tools-that-cannot-know.md).

**What stays open.** At level 11 the old proxy still fails. A recording of both showed that it sends the same bytes as one of b01ab46a, which must be served there.

**Cost.** At level 12, a proxy of b01ab46a gets the same refusals on a connection that has carried no command for a collection yet.

**Tests.** TestAProxyIsGivenNoCollectionThatItCannotRead. The model's script takes any error of `SCAN` for a broken harness. A copy that allows one passes.

**Expected to fail:** TestAtLevel11AnOldProxyIsGivenNoCollection
