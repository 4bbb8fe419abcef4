# P6. On an ordinary connection, a verdict waits for the commands before it

**What is left is a stated limit**, and no longer a known issue. Its marked test is now TestAVerdictWaitsOnlyForTheRepliesBeforeIt, which passes: see [journal 101b](../101b-five-limits.md).

**How it showed.** In the audit, writes on ordinary connections had their verdicts up to 500 ms after their group's election in `partitions`, and 5 s in `cold-losses`. A command ahead of them waited for another group.
In a surge, a pipeline that alternates reads with `FAILFAST` writes was up to 1.1 s late, since it takes a round at each change, and rounds are then long.

**Cause.** The Redis protocol has no tags, so a client matches replies to commands by their order.

**What was tried.** No code for the first kind. Only two things could free the later reply, and both are worse. Sending it first gives the client a wrong answer to both commands.
Answering the earlier write at once is possible only with `unknown`, which a connected node may not say. So the first kind cannot be mended on such a connection. A tagged connection, as the Go client's, or one command at a time on a connection avoids it.
The second kind has shrunk with [P1](P1-late-verdicts-in-a-surge.md): fifteen surges had none. The plan `storm` still has it, up to 866 ms.
It can also fail `prompt` in `verdict chaos`, which excuses a write only if the reply before it was late too. That happened to five writes in three of five runs of 4 minutes, at 421 to 508 ms.
For four of them the nodes were short of CPU time. For one, with seed 2, the new leader was the node with the slow link, so each round took 240 ms. Why that node was elected was not traced.

The same happens after a sequence that ends early, or that a leader cancels for want of room ([A7](A7-a-lost-transcript-refuses-reads.md)): each command that it skipped then takes a round.
With five nodes on two cores and a leader killed, the slowest batch of 600 took 340 to 885 ms with values of 900 B, and 1 s with 20 kB.
We tried to let the skipped commands form sequences again. That gave 295 to 683 ms, and 1.7 to 2 s, in two runs each. It also failed TestSequencesThatEndEarlyGrowShort, with 250,000 parts proposed in vain, so we did not keep it.

**Tests.** TestAVerdictDoesNotWaitForAnEarlierCommandOfAnotherGroup is expected to fail. The audit counts the two kinds as `two-timeouts-in-line` and `two-timeouts-ordinary`.
