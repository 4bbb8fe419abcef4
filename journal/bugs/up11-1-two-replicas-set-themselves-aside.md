# up11-1. Two replicas set themselves aside, and the group was down for good

**Found by** a model that tested the fix of [twins10-1](twins10-1-an-upgrade-guessed-at-old-entries.md). Both followers were restarted with the new release at once, against the steps. In 4 of 9 runs no restart or recovery helped.

**The cause.** Each asked the leader, which had not yet missed the other.

**The fix.** A voter counts only by its own answer, given while the asker is down. Of two that start together, neither hears that from the other.

**What remains.** Setting aside gives up a vote, so a peer that is lost for good during the fetch counts as a second lost disk. That was not tried. Keeping the log and the vote, and replacing only the state, would end this. It needs a new way of catching up, which a leader of b01ab46a does not offer.

**Test.** TestWhoServesAGroupWithoutAStartingNode. The tester's script passes 2 of 2; it failed 13 of 20.
