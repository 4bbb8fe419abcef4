# ops10-5. Nothing said why an old proxy was refused a listing

**How it showed.** At level 12, `SCAN` through a proxy of b01ab46a got "REFUSED this node cannot confirm that it is current", and no log had the cause.

**Who found it.** A model that tested the fixes of [journal 470](../470-tools-that-cannot-know.md) on real processes.

**Cause.** The proxy replaces the node's error with its own.

**Fix.** The node logs its first such refusal, and the changelog quotes what the clients get.

**Cost.** None. The old proxy's clients still get that text, which no node can change.

**Tests.** TestAProxyIsGivenNoCollectionThatItCannotRead now reads the log too.
