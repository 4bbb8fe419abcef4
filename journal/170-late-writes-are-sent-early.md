# 170. In a mild overload, the late writes were sent early

## The problem

[153](153-what-was-caught-goes-first.md) blamed the late verdicts of a mild overload on clients that keep the long span, and proposed the shortest span after an election.
A throwaway build logged each attempt and question of every write that met an election, with the round, the span and the queue. Its times count from when the client heard of the election.

## What the late writes did

Five nodes shared one or two cores of a busy machine.

| Run | Writes that took over 330 ms | Last sent by 20 ms after the election | Span of the slowest |
|---|---|---|---|
| Three histories that failed `prompt`: one core, 50 clients, 2 or 3 C | 237 | 184 | Mostly 35 to 65 ms |
| TestVerdictsArePromptInASurge, a run that passed with 366 ms | 2,567 | All | 136 ms at the election |

- **Most were sent at once, and then had a single round of 330 ms or more.** They waited at the nodes, and not for credit. The log does not show behind what. In one history the slowest met two further elections.
- **A short span does not ensure a short round.** On one core, rounds took up to 400 ms with a span of 36.
- **A few were sent too late,** at 165 to 211 ms, where an overload is meant to stop at 150. That limit needs refusals or a long queue in the new leader's pool. One of many clients may have neither, and its group's own round may be unknown, or that of a quick question.

## What was tried

A run has two cores for the nodes, 100 clients, values of 3,000 B, twice the closed loop's rate, and a kill. The variants ran in turn.
The generator was up to 1.1 s behind, so the figures are the client's own, which flatter every variant.

| Rule | The last verdict of six runs, ms | The model: 200 clients at 1.3 C, with delays of 10 and 40 ms |
|---|---|---|
| Unchanged | 183, 348, 352, 420, 571, 786 | 275 and 278 ms |
| A. The shortest span for two timeouts after an election, if the node's span is under 110 ms or 64 requests wait for it | 234, 274, 284, 323, 395, 519 | 249 and 278 |
| B. The time to stop sending follows the pool's longest round, and the node's word that it is overloaded | 257, 291, 390, 447, 454, 677 | 229 and 278 |
| Unchanged, a second series | 221, 276, 302, 304, 351, 363 | |
| C. A group with a short span or a round of over 100 ms brings no places to its new leader, so its writes pass its reads | 176, 231, 251, 282, 394, 458 | 255 and 245 |

By the benchmark's own count, A had late writes in five runs of six, and the unchanged build in four. Eight runs of TestVerdictsArePromptInASurge passed with each of A, B and no change.
In the model no rule refused anything up to 1.0 C. At 1.3 C and 40 ms, A and C more than doubled the refusals. B fails TestTheRefusalAfterAnElectionComesAtOneTimeout.
**The model does not have this bug:** its one bottleneck serves in order, and its last verdict never passed 280 ms.

Ten runs on 32 cores, with 200 clients at 3 C, all missed and rank nothing: the host withheld over half of the processor time, and the generator was 2.5 to 6.5 s behind. There too, 68 to 94% of the slow writes were last sent within 20 ms.

## The decision

No rule was better by more than the noise, so none is kept, and **P1 stays open.** No test changed.
The next step is to time that first round inside the new leader: in the socket, before the proposal, and until a follower has answered.
