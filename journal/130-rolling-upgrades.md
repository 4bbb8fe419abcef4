# Rolling upgrades

**The problem.** Entry 76 gave the cluster a level, but nothing raised it. And every file was stamped with the binary's newest level, so one start of a new binary would have shut the earlier one out.
A file now carries the lowest level that can read it.

## Raising the level

The hard case is a node that goes back just after it has named its release. The map on its disk is saved in the background, so it may say 8 while its log holds entries of level 9. And 7ce2934a cannot be changed.

| Option | Why, or why not |
|---|---|
| Nodes record their releases in the map | A controller of 7ce2934a drops the field, and a node that goes back does not correct it. |
| Ask every node, then commit | The answer is stale at once. |
| Commit, and let old nodes stop when they get the map | They apply entries until then. |
| **Ask, pin every folder, then commit if the map lists no other folder** | Chosen. |

These were argued, not measured. The only level that 7ce2934a checks is that of its stored map, so the pin is written there, and the true level beside it.
The price: if a node fails between the pins and the commit, some folders refuse the earlier release though the level has not risen. Unpinning would race with a commit whose outcome is unknown, so the way on is to finalize again.

Two ways in remained. An empty folder was admitted by a commit, which ended its node's real folder, and only then refused the map; its application now names its levels.
A copy of a folder from before the pin starts at level 8; lanes are now opened only at the cluster's level, and calls at any, so it learns the map and stops.
Until a node has the new map, it still talks to such a copy.
A recovery of the placement group from nodes that never got the new map would bring back level 8. Every folder is pinned by then, and `finalize` raises it again. That was argued, not run.

## p99

`results/upgrade/measure.py`: five nodes with TLS and 64 groups, 10,000 operations a second. Nodes, load and the operator's commands share four cores of a busy machine.
The sale is measured only while the procedure runs, about 4 s. No call failed in any run. Figures are the p99 of settling a write, in ms, from runs made in turn.

| | 1 | 2 | 3 |
|---|---|---|---|
| quiet | 10.0 | 10.9 | 11.5 |
| upgrade from 7ce2934a: nine restarts with no pause between them, two of them back, and `finalize` | 20.4 | 24.6 | 18.4 |

The first try measured 12 s around an upgrade of 4 s, and gave a flattering 14.7 against 8.7.
**The target, at most double, is missed.** Later runs, each as quiet → upgrade:

| | 1 | 2 | 3 |
|---|---|---|---|
| the same, with a cheaper readiness probe in the script | 9.3 → 21.5 | 10.3 → 23.2 | 9.0 → 19.7 |
| 2 s after each restart | 6.7 → 11.5 | 6.7 → 22.5 | 10.2 → 16.8 |
| no pause, a tenth of the load | 4.9 → 15.9 | 15.2 → 12.9 | 6.4 → 25.1 |
| no pause, folders in memory | 6.0 → 19.1 | 5.6 → 14.0 | 4.5 → 17.9 |

So the cause is neither the load nor the disk, but a fixed cost of each restart: handing over a fifth of the groups, and a new process with its TLS handshakes on the same four cores.
Which of those two weighs more was not measured. It needs nodes with cores of their own.

| Rotating the authority and every certificate, and revoking a user | 1 | 2 | 3 |
|---|---|---|---|
| quiet | 7.5 | 8.9 | 7.8 |
| every reload makes every lane dial again, as before | 16.0 | 23.9 | 20.1 |
| only a new certificate does | 22.3 | 10.7 | 12.2 |
| **and lanes dial 20 ms apart** | 10.0 | 11.1 | 10.6 |

The guess was that a third as many handshakes would do. But one burst of them still delays about a hundredth of 4 s.

## Tests

Without history, the earlier release is today's source built with `-overlay` and another `NewestLevel`, which needs no switch in the product. It still understands level 9's input, so only the run with 7ce2934a finds a missing gate.

- `applicationOf` and one application in `news_test.go` now name their levels, as real nodes do. One without levels stands for 7ce2934a, and is refused at level 9.
- TestALaneOutlivesARenewalButNotItsAuthority renewed with equal settings, which now dials nothing. It adds an authority and then changes the certificate, and checks which of them dials.
- The new TestARollingUpgradeUnderFaults first failed with no case for the check `membership`, since its faults lacked `change`. That fault was added.
  It then had no case for `cut-off-only`: two isolations of a second made no answer `unknown`. `split` and `kill-three` were added, and every check still needs a case. No promise was broken in either run.
  To stay under a minute, it now rolls back only the half that it had upgraded; the test without faults rolls back from all five.

`verdict chaos --upgrade-from` with 7ce2934a, and every fault once before `finalize` and once after, passed on 542,902 answered operations, with `prompt` skipped.
