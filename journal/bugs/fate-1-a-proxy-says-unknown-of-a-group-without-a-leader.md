# fate-1. A proxy answers `FATE` with `unknown` for a group without a leader

No answer was false, but only a node that is cut off may say `unknown`. A model that recorded requests under faults found it again, as ledger-3.

**Found by** the audit's plan `cold-losses`, through a proxy. The rule for [a dead group](../231-one-dead-group.md) undid this part of [K38](K38-the-proxy-said-unknown-without-a-cut.md).

**Cause.** A proxy takes a group to be down once it has had no leader for the proxy's timeout. It does not ask whether a majority is in reach, and waiting out the grace period.
Writes then get `NOTREADY`, which is true either way. `FATE` gets what a node without a majority would say.

| Option | |
|---|---|
| `NOTREADY` for every `FATE` of such a group | A proxy that is cut off would no longer say so, and programs of 1b9dac7c expect `unknown` there. |
| The probe notes whether a majority is out of reach | Chosen. Otherwise `FATE` gets `NOTREADY`, as `CANCEL` does. |

**Test.** TestAProxyDoesNotAnswerFateWithUnknownDuringTheGracePeriod, which has lost its mark.
