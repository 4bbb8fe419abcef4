# L3. Old members that return after a lossy recovery can revive the old group

Open, and outside [the fault model](../../docs/fault-model.md#outside-the-model).

**How it showed.** Four of five voters are down, and the operator runs `recover --accept-data-loss` on the fifth. The four then start from their old folders, while every node that knows of the recovery is down.
They elect a leader. That group serves old values, and what it commits is lost when it meets the new one.

**Cause.** The recovery could not write to the disks of nodes that were down.

**Why it cannot be mended.** The four disks are just as they would be had there been no recovery, and in both histories the fifth node is silent. Without a recovery this is a power cut with one dead node,
in which the group must serve (TestAfterAPowerCutFourWaitForTheGracePeriodAndThreeForEver). If the four were only cut off and never stopped, they are a majority, which must outlive the loss of any minority.
A recovery that needed their consent would be of no use, since it is for when they are gone. Once they reach any node that knows of it, they give up their replicas (TestOldMembersLearnOfALossyRecoveryBeforeTheyElect).

**What to do.** [Empty their folders](../../docs/operations.md#a-lost-majority) before they ever start again.

**Tests.** TestOldMembersThatReturnUnseenAfterALossyRecoveryElectNobody is expected to fail.

**Checked** by a model that did not write the argument: it holds, and the test fails because an old member is elected.

Now a stated limit, with a test of what does hold: see [generations](../82-generations.md) and [the salvage](../83-salvage.md).
