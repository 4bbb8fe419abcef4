# X2. Guests could send without end, and that stopped replication

**How it showed.** 250 connections to each node, with no secret, sent blank lines for their ten seconds. Gateways that were connected then waited for seconds, or got `unknown`.
`OPTIONS *` did the same on the HTTP port.

**Cause.** The limit of 4 KiB was only the size of a guest's buffer, and blank lines leave it at once. Package net/http answers `OPTIONS *` before any handler.
Also, the client port and the HTTP port each had the whole rate of handshakes, so together they had twice what security.md said.

**Fix.** All of a guest's input is counted. `OPTIONS *` goes through the guard, which closes a guest's connection after one request. Below TLS, [X3](X3-strangers-in-the-handshake.md) bounds the rest.
The client port has nine tenths of the rate of handshakes, and HTTP one tenth. With one limiter for both, a crowd of gateways would have failed the health checks.

**Cost.** The client port begins a tenth fewer handshakes a second, and HTTP at most 400. Handshakes on the peer port are still not paced, since strangers could then keep peers waiting.

**Tests.** TestGuestsCannotSendWithoutEnd, TestEachPortTakesLittleFromAStranger, TestThePortsTogetherKeepToTheRateOfHandshakes.

**Checked** by a model that did not write the fix: 2 MB of commands right behind `AUTH`, and behind `HELLO`, were all executed over TLS. TestEachPortTakesLittleFromAStranger fails with the limits lifted.
The given test differs only in its mark and helpers' names. TestHandshakeThatWouldWaitTooLongIsRefused only gained an argument, and still fails without the pacing.
