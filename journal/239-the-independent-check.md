# 239. The independent check of changed tests

Entries 212 to 238 removed or changed many tests and judges. A model that had not written them compared each with its form at 1b9dac7c, and read the client's new window.
It read far more than it ran: the figures below come from the model in `settle`'s tests, and none from real nodes.

## Tests that had become looser

| Test | What it had lost | Now |
|---|---|---|
| TestAFailoverCommitsTheBacklogOfNewClients | The fleet's `lastVerdict` had come to cover only the writes that were sent, and `lastSettled` was checked nowhere. So it timed at most 1,931 of 10,000 holds. | All must commit within the old 200 ms. That was missed, at 350 ms, until [a new leader got its gift back](220-one-window-for-each-node.md#what-failed-on-the-way). |
| TestNothingIsRefusedThroughAFailoverBelowCapacity and TestNothingIsRefusedAtFourFifthsOfCapacity | The same. A client that held its calls back would have passed. | Every call must end within two timeouts, as before. The first takes up to 238 ms. |
| The fleet's failovers in a surge | A refusal before the election counted as the verdict of the attempt that was open at it. | Only a later verdict counts. They still pass. |
| TestEveryPieceOfAPipelineIsTimedFromWhenItCame | To let its last write be `NOTREADY`, it accepted any refusal of a read too. | Each read must get `REFUSED` again. The write may get any answer that says it did not run. |
| Three seeds of [oneway-1](bugs/oneway-1-late-answers-behind-one-way-cuts.md) | They may now pass, and two do, since the simulated load has changed. | One still shows the bug. The two others need new seeds. |

In the fleet's surges, the last call ends 146 to 541 ms after the election. The old limit of 400 ms on that is withdrawn.

TestAClusterClientThatDropsErrorsGetsTheRightSize was removed without an entry. It showed a bug of go-redis 8, which is no longer listed as ours.
The other changes keep their scenarios, or follow a promise that is withdrawn. One test demands less, and [entry 212](212-no-client-below-level-10.md) says so; the old one was marked, and could never pass.
So was TestAWriteWaitsInAQueueThoughItsClientHasFilledTheWindow, which can now fail, after five tries.
TestVerdictsArePromptInASurge and TestVerdictsArePromptAtGatewaysOnASlowNetwork now time a write from its sending, as `prompt` does. Neither limits the time to settle.

[The simulator's connections](216-connections-under-the-simulator.md) miss six planted bugs. Two that give wrong answers were tried on the proxy's own tests. "A proxy takes a client's ID for fresh" was caught.
"A proxy sends a sequence in doubt again" was not, so TestTheWritesOfASequenceInDoubtAreNotSentAgain is new, and catches it. The other four were not tried.

## The check `prompt`

It times each write from its sending until the caller has its verdict, so a node that leaves a write unread gains nothing. It has two limits.

- **It reports the wait in the client, and does not judge it.** `bench faults pending` and `accept` do, from the election and from the call. In a surge, only a comparison with the earlier release does.
- **It sees only a call's longest attempt,** and takes the client's word for its times if the write was sent again. A late verdict can hide behind an earlier attempt that waited longer, through an outage.

## CI

Every command, seed count and limit of the old script is in a step. The names of tests come from the built program, and a job fails without its test's result. Every job fits an empty machine, so none can be left waiting.
No test that had a fault has become `untimed`. The new TestCollectionsReplyAsValkeyDoes kills nodes, but checks replies and no time.
With under eight cores or 24 GiB, a run leaves out six steps, says so, and **still exits with 0**.

## What the review found

| Find | Shown by |
|---|---|
| After a stall, the client refused queued calls, confirms too, that had less time left than the stall had lasted. It took the stall for the length of a round, and forgot that only slowly. 1b9dac7c did so too. **Mended:** a round counts for at most an election timeout there. | TestAStallRefusesNoQueuedWriteThatHasTimeLeft |
| After an election, a write that waits unsent in the proxy for a busy leader no longer ended within two timeouts. No decision had withdrawn that. **Mended.** | In a story it ended after 2,125 ms, and after 275 at 1b9dac7c. |
| The steps of a begun cart are scripts, so they do not go first in an overload. The manual now says so. | Reading |

The guarantees and the fault model have lost only what was withdrawn.
