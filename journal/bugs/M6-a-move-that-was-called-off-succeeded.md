# M6. `move` said "have moved" when the move was called off

**How it showed.** A move's target died as a learner. After `replace-after` the controller gave the replica back to the source. The command ended with status 0, so a script would go on to stop the source.

**Cause.** The command waited until the groups were where the map intended them at that moment, and not where its order had wanted them.

**Fix.** The verb `progress` also gives the voters of the groups that have come to rest, from the same read of the map. `move`, `drain` and `rebalance` fail if a node that was to leave is among them, or the node that `--to` names is not.
If the order named no target and the controller has found another, that is a success.

**Cost.** One more field in the verb's request and reply.

**Tests.** TestAMoveThatIsCalledOffDoesNotSucceed.

**Checked** by a model that did not write the fix: the test fails with the fix taken out. Twenty-five random orders of `move`, `drain` and `rebalance`, some on top of moves under way, gave no false failure.
