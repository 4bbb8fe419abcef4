# C44. A paused leader's hold ended early if its follower's clock jumped ahead

**How it showed.** One of three voters was down. The leader's machine was paused for 4 s, woke, and committed a hold with the third. The power failed, and that follower's clock jumped ahead. The hold ended 4 s early.

**Who found it.** A model that did not write the change, in a review of the fixes, with the random runs of [C40](C40-a-successor-that-lacked-the-hold.md) and restarts of paused machines added.

**Cause.** By [C7](C7-a-leader-whose-clocks-stopped.md)'s fix, a low report is believed by as much as its own voter has given up. The follower had given up the pause, but its report was now high.
The leader's report was right, but a leader does not know of its own pause. So it was outvoted.

**Fix.** Any low report is believed by as much as any voter has given up. That can only lower the result. The "any time" of [an empty voter](C18-a-voter-without-a-report.md) still counts for its own report alone, and a long delay of another's report is allowed for.

**Cost.** [C13](C13-a-clock-that-jumps-in-two-outages.md)'s two jumps may now be those of two voters' clocks. The fix stays, since a hold that ends early is worse. No format changes.

**Tests.** TestAHoldLastsThoughTheClockOfItsOnlyFollowerJumpsAhead fails without the fix. TestAHoldAgesThoughOneClockJumpsAheadAndThenAnotherBack shows the cost, and is expected to fail.

**Checked** by its author, in the simulator only. Without the fix, 6 of 6,000 of those runs gained over 30 ms. With it none did. Only one node's clock was ever set in them.

**Tested** by a model that did not write the fix: in 8,000 random runs with paused leaders and one voter whose clock jumped at its restarts, no hold ended early. Where several paused machines had their clocks set right, 14 of 12,000 gained time. In each, the clocks of as many nodes as make a majority had jumped ahead while they were down, which is [L1](L1-clocks-that-jump-in-an-outage.md)'s kind.
With right clocks, 1,500 runs lost no more time than before the fix. All of that was in the simulator.
