# A120. A cut-off node among outdated voters does not say `unknown`, and its writes can expire

**Open.**

**How it showed.** Seed 8025241 failed `three-answers` at 3962d99. A `CANCEL` got `EXPIRED` after 2.6 s, with a retention period of 2 s. The write that it named had committed.

**Who found it.** A developer, in a run of fresh seeds.

**Cause.** Two of five voters were cut off. The group then promoted a sixth node, and took the vote from one of the two. A third voter restarted from an old copy of its folder, and came to their side of the cut.
By the members that they knew, the three were a majority that had to wait for the rest, since some had restarted. They rightly elected nobody. But a node that reaches such a majority does not say `unknown`, so its writes waited.
By the real members, the other three nodes were a majority. They served, and moved the ID floor on. They saw [no outage](P3-writes-expired-in-an-outage.md), and [the origin's notices](N6-a-leader-deposed-for-its-backlog.md) could not reach them.
When the cut healed, the ID was below the floor.

No write is lost, and no answer is false. The node was cut off for the whole wait, so the brief would have let it say `unknown`. But the client is not told to ask another node while that could still tell the outcome.

The seed passes at 12c09b1, but the bug is older. The test below fails in the same way there, and at 9c0f860.

**Why it is not mended.** Nothing was built. The three see just what they would see if the other two were down and the members had not changed.
Then they are a majority, and `unknown` is forbidden (TestANodeThatReachesARestartedMajorityWaits holds that for a power cut). The serving side could hold its floor for as long as any node is silent, but one dead node would then fill its memory.

**What to do.** Ask another node under the same ID if a write gets no answer.

**Test.** TestNoWriteExpiresAmongVotersThatHaveMissedAChangeOfMembers is expected to fail, with an old copy and with an empty disk. If the third voter stays with the leader, the same write gets `unknown`.
The check is unchanged, so a fresh seed can fail like this again. It was not run on real processes, nor with the Go client.

**Ended:** it is a limit of the fault model; see [entry 81](../81-say-only-what-is-known-of-an-id.md).
