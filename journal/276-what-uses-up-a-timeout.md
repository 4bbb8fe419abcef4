# 276. What uses up a proxy's timeout

A command's timeout should count the time that it loses to faults, and no queue ([entry 214](214-a-queue-is-no-evidence.md)). Four things broke that rule.

## An outage was forgotten

`Delay` kept one sum of lost time, and dropped it after half a timeout without a wait. A proxy that needed longer than that to refuse a backlog then served the rest, however old.
It now keeps the gaps themselves, up to 16, and charges a command for those that it waited through. That removes a timer. TestShortOutagesInTurnUseUpAPipelinesTimeout has its 50,000 reads again under the race detector.

## The refusal at 0.63 s

[Entry 236](236-testing-the-new-connections.md) could not explain a read that was refused after 0.63 s of a timeout of 1 s.
A batch begins only if its grace fits into nine eighths of the timeout. The grace is four of the longest recent rounds, up to half a timeout, and a round that had waited through a pause counted. That leaves 0.625 s.
The grace is for writes, which a batch that is cut short leaves in doubt. Reads now begin until their time is up.

## A pipeline of large copies

A `COPY` of a hash of 6,000 fields is 30 bytes, and 30 ms of work. So the window let in hundreds, and their timeouts ran while the proxy served them.

Three nodes and the proxy on three busy cores got 100 `COPY`s and 100 `DEL`s in one pipeline. These are the refusals in one run each, plain and with `ONCE`:

| | One slot | 20 slots |
|---|--:|--:|
| Before | 65, 51 | 74, 52 |
| A line's timeouts stand still during its rounds that commit, for up to 200 ms each | 0, 0 | 6, 3 |
| And commands that fill one key from others share the scripts' window, which starts at eight | 0, 0 | 0, 0 |

The second part alone was not run. It goes by a command's form, and credit that small copies have earned can let in many large ones. Spread over many slots, those can still outlast the timeout at their leaders.

## `unknown` in the grace period

The proxy already asked on for a write that a slow leader had. It now does so whenever it is not cut off from the group, for up to four timeouts. At the defaults that is twice the grace period ([K38](bugs/K38-the-proxy-said-unknown-without-a-cut.md)).
A node waits without end. But a group may be waiting for an operator, and a proxy's connection gives its other replies only after this one.

## Tests

TestOnlyTimeLostToFaultsUsesUpATimeout demanded that a delay be forgotten. It now demands the opposite, and keeps its other cases.
New are TestRoundsThatAreServedUseUpNoTimeout, TestASlowRoundRefusesNoReadBeforeItsTimeout and TestAWriteInDoubtOutlastsItsTimeoutUnlessTheProxyIsCutOff.
