# F20. A test waited for a node that was no longer the controller

**Found by** a model that ran `go test ./...` in a fresh clone. TestAControllersQuestionsShowThatItRuns timed out once, and then passed 100 times alone.

**How it showed.** Ten copies that shared two cores all stuck, after 2 to 19 runs each.

**Cause.** The test took the placement group's leader from the published map. Since level 9 an election makes no new map, so after a chance election the test waited for calls from the wrong node. The system was right.

**Fix.** It takes the leader from the members' reports, as the controller does. The assertion is the same. The ten copies then passed 392 runs without a stop.
