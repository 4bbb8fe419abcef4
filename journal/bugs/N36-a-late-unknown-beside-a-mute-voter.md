# N36. An answer from a deposed leader put off `unknown`

**How it showed.** In seed 5012291 of the simulator, nothing that one of two voters sent arrived. A third node said `unknown` after 820 ms, where the simulator allows four election timeouts, or 800 ms. The answer was true. The seed fails at 9c0f860 too.

**Who found it.** A developer, in a run of 31,000 fresh seeds. It was not tried on real processes.

**Cause.** The node had a `FATE` open for a write that had committed. The leader stepped down after one timeout. Half a timeout later it answered that question from its table, as any replica has done since P5's fix.
The node took each direct answer about the latest term that had a leader for a sign of a majority. So its wait of two and a half timeouts began again, for all its writes.
The size of the group plays no part. The same happens to a node that is cut off together with the leader of three or five.

**Fix.** An answer is such a sign only if it comes from the node that is still taken for the leader. A deposed leader says that it no longer leads, in reply to each probe and question.

**Cost.** None is known. A node that reaches a majority learns that from the replies to its probes, as it does when it has no question open. No format changes.

**Tests.** TestAnAnswerFromADeposedLeaderDoesNotPutOffUnknown fails without the fix, with two, three and five voters. It replaces the test that played the seed, and has the same limit.
TestAnAnswerFromTheLeaderPutsOffUnknown holds the other half of the rule. In the seed, that `unknown` now comes after 676 ms. 2,000 fresh seeds passed. Real processes were not tried.

**Tested** by a model that did not write the fix: five real voters and two nodes without replicas served 56,500 writes and questions, while leaders were killed, paused, muted, deafened or cut off from some nodes, 34 times. No node said `unknown`.
A node that was cut off with its leader, and kept asking `FATE`, said it after 0.67 to 0.69 s in four rounds. Before the fix, one of four took 0.82 s.
The story is as strict as the seed was: it has the same four timeouts, and fails without the fix in all three sizes.
