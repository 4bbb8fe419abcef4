# 422. A witness for each core

**Problem.** TestALeaderIsNotDeposedForMakingManyLargeReplies and TestRunawayScriptsCauseNoElection forbid elections, and took for granted that no core stands still. Both failed when single cores were stopped for 150 ms. Those elections were right.
[385](385-tests-that-took-a-steady-machine-for-granted.md) excused a loss near stolen time. That missed other stalls, and judged less on a noisy host. It also found that the test of runaways passed with the scripts' limits removed.

**Decision.** Each subject now has a test that counts work, and keeps its real flood.

| Test | Counts | Seen to fail without |
|---|---|---|
| TestANodeHasTimeForItsPingsBetweenRunawayScripts | In the simulator, for the same three loads: one runaway in a turn, and half of the time | The rests and the limit of a turn ([113](113-scripts.md)); the permit ([143](143-one-long-script-at-a-time.md)) |
| TestAFloodOfLargeRepliesIsServedInShortTurnsAndWarnsThePeers | The bytes that clients get for each turn at the core, and the warnings | The cores ([W6](bugs/W6-large-replies-depose-a-leader.md)); the warning ([255](255-a-node-warns-of-its-pauses.md)) |
| TestTheOnlyCoreRestsEveryFewTurns | The work between two rests, on a made-up clock | The rests |

In the real floods, and in TestALeaderIsNotDeposedForAnsweringSeatMaps, each of the nodes' cores has a witness: a process of real-time priority that times its own sleeps, and sees nothing else.
A gap of 15 ms spoils that time, and the 200 ms after it. A leader that is lost at any other time fails the test, and a wrong reply does so at any time.

The load is repeated until the unspoiled time is as long as one round. Every round is judged, so more rounds can only add failures. After four minutes the test fails, and says that the machine is unfit.
Without the right to real-time priority there is no witness, and nothing is excused.

The nodes now share four cores, where they had eight. With eight that each stall for a fifth of the time, under 1% is unspoiled; with four, 8%.
A cancelled runaway is still sent anew only if its group has a new term. If an election catches that copy too, it is sent once more when the election is over.

## Two skips on a busy machine

Both tests are marked as open bugs.

- TestAHotGroupLeavesALeaderWhoseLinkToTheGatewaysIsFull skipped if holds were refused before its fault. It now logs that, and goes on.
- TestVerdictsArePromptAtGatewaysOnASlowNetwork skipped if no hold was pending at the election. It now makes another failover then.

## Tests that still try again

TestProxyRepliesAsANodeDoesWithoutAReset and TestAHealthyClusterRefusesNothingOfASlowPipeline are unchanged. A stalled disk can disturb them too, and no witness sees that.

## A move that only prepares a test

Under planted stalls, `verdict move` refused a node that had just joined, as down. It had been suspected for a moment, so the refusal was true. The tests of recoveries now wait until that node counts as up.
