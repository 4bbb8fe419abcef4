# tools-4. After a power cut in a move, `recover --yes` failed

**Who found it.** A model that tested the operator's tools.

**How it showed.** The power failed during a drain, and one of three voters stayed away. `recover --yes` failed after 32 s, and left up to 15 of 65 groups down. A second run mended them.

**Cause.** It vouched for the voters of the applied membership. The new leader then committed a swap that lay in its log, and the group needed the former learner, for which nobody had vouched.

**Fix.** The plan names every member that has restarted with its log, learners too, and vouches for them. A learner that is blank or proved old is left out, as a voter is.
Surveying again and vouching for whoever is needed then was not built: it would vouch for disks that the plan never showed to the operator.

**Cost.** The operator's word covers more disks. If the learner is away too, the group may still lack a majority of its new voters, and `status` then says so.

**Test.** TestARecoveryVouchesForRestartedLearners fails without the fix. On real processes, one run was enough after each of 12 such power cuts.
