# ledger-1. With TLS, a connection's first commands were refused

**Found by** a model that checked recorded histories of the fixes since d0d74786.

**How it showed.** An idle proxy refused about a third of the commands that were sent directly after the handshake, and all of node-redis's. A node refused such plain writes for ever after one pause.

**Cause.** The handshake's last read also brought the commands. `arrival` dated input only after the reader's first `Advance`, so they had the date 0, the start of the process.
d0d74786 used that date only for leases. The fix of [gateway-5](gateway-5-a-pipelines-timeouts-added-up.md) made the proxy's timeout run from it too.

**Fix.** Until the first `Advance`, every read sets the date. To date them by the handshake's first read would refuse a client that had waited long for its turn.

**Test.** TestInputThatComesWithAHandshakeHasTheDateOfItsLastRead fails without the fix.
