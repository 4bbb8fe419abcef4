# removed-1. A removed voter made a majority, so a cut-off node waited

**Found by** one of the first 8,000 fresh seeds, 41007729 at 55ec044e.

**How it showed.** A voter missed a swap, and restarted. A cut then left it with only the voter that had been removed, which had restarted too. Its writes waited for 2 s instead of getting `unknown`, and one got `EXPIRED`. No answer was false.

**Cause.** I first took it for [K19](K19-a-wait-among-outdated-voters.md), which cannot be mended. But the trace showed that the removed voter had told the node of the change.
The node used that news only to ask whether its own replica had been removed. It still counted the other towards a majority of the members in its log.
Without the restarts it catches up from the removed voter, and so learns the members in the usual way.

**Fix.** A voter that is known to have been removed counts as absent. That cannot make an `unknown` needless, since the node must give the same answers if that voter is dead. Elections are unchanged, and so is the proof.

**Test.** TestARemovedVoterMakesNoMajority
