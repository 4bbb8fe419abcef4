# P7. A member that was starting said that it belonged to no cluster

**How it showed.** While a restarted node loaded its log, `VERDICT` verbs and `/readyz` said that it belonged to no cluster, and advised `verdict init`. The command line tried no other `--addr`.

**Cause.** One error served for every node that was not running yet, whether or not its folder had a map.

**Fix.** A node with a map says that it is starting. An operator's verb waits for two seconds, as other commands do, and then gets `NOTREADY`. The command line then tries its next address.
A peer's call is refused at once, so that surveys do not wait.

**Cost.** Such a verb takes up to two seconds longer. `VERDICT` can now answer `NOTREADY`.

**Tests.** TestAMemberThatIsStartingDoesNotSayThatItHasNoCluster and TestACommandGoesOnFromANodeThatIsStarting.

**Checked** by a model that did not write the fix: TestAMemberThatIsStartingDoesNotSayThatItHasNoCluster fails with the fix taken out. Reading the code found nothing more.
