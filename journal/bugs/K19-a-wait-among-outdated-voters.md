# K19. A cut-off node among outdated voters waits, and does not say `unknown`

**Open.** No fix is possible while a node that reaches a majority may not say `unknown`.

**Who found it.** A model that ran fresh seeds of the simulator; [the first entry](A120-a-cut-off-node-among-outdated-voters.md) has the run.

**How it shows.** Two of five voters are cut off, and the group replaces one of them. A third loses its disk, and comes back on their side. A write at one of the three waits, and gets `EXPIRED` if the cut outlasts the retention period. No answer is false.

**Cause.** By the members that they know, the three are a majority that waits for the rest. They have the same disks and messages as if the other two had died before the change. `unknown` is forbidden then.

**An attempt.** We let a replica without a leader call its group alive only if the voters that it hears could elect one. The marked test then passed. But the write of the twin below no longer waited either, at a node that reaches a true majority.
That would trade a late answer after three faults for a forbidden `unknown` after a power cut, so it was not kept.

| Option (argued, not built) | Why not |
|---|---|
| Do not count a blank voter towards the majority that forbids `unknown` | An old copy that nobody can recognise is not blank. And with two dead and one wiped, a node that reaches a majority would say `unknown`. |
| Say `unknown` shortly before the ID would expire | In the twin it does not expire, since the floor stands still in an outage, and the verdict is still to come. |
| The serving side holds its floor for the silent nodes | One dead node would fill its memory. |

**Tests.** TestAWriteWaitsAmongVotersThatHaveMissedAChangeOfMembers shows that another node decides the ID meanwhile, so nothing needs recovering.
TestOneVouchHelpsVotersThatHaveMissedNoChange is the twin. There the write waits too, and commits once an operator has vouched for the disks, as `recover --yes` does.

**Expected to fail:** TestANodeAmongOutdatedVotersSaysUnknown
