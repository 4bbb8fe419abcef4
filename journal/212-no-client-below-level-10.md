# No client below level 10

**The problem.** 1b9dac7c served at levels 8 to 10. Until `finalize` it kept the bugs whose fixes need level 10, one of them a wrong answer ([K9](bugs/K9-a-deposed-leader-said-no-room.md)).
A model that reviewed the design counted 19 names for level 10, and 43 comparisons in 34 files. Each new command would have had to be right under all those rules.
But folders of every format must still open, also with nodes lost.

## Starting on an old folder

| Option | Why, or why not |
|---|---|
| Refuse the folder, as that review proposed and as Pebble does | Stored data would need an old binary. |
| Run the replicas at the old level, refuse clients, and finalize through the placement group | It keeps every old rule of elections and messages. The start changes the folder. `finalize` would need the placement group, so a cluster that has lost its majority could not be salvaged. |
| Raise the level at the start, unasked | One node that is upgraded too early could never go back, and would send entries of level 10 to folders that are not pinned. |
| **Open the ports but not the folder, and let the waiting nodes agree by themselves** | Chosen. |

These were argued, not measured. `server/outdated.go` has the rules. A waiting node is simply down to Raft, so the step needs no quorum for safety, and the proofs do not change.

- **Straight to level 11.** At level 10, a lost node could return with 1b9dac7c, take new entries into a folder that is not pinned, and then go back to d0d74786. At 11 it gets no lane, and stops when it learns the map.
- **A waiting node takes the level of any member that has one,** and not its own newest. An old copy of a folder in a cluster at level 10 would otherwise shut the other nodes out. `finalize` looks for such a member first.
- **Most nodes must answer, and none with an earlier release.** That guards against a mistake: a node that is merely cut off from a serving cluster would be pinned for good. `--gone` overrules the count, for a salvage.
- **The level is stored beside the map,** since the placement group may be down for good. The controller copies it into the map.
- **The level is written only after the folder has opened.** The first plan wrote it into the closed folder. But the sync mark follows the small files, so that would have cost each node its proof.

A start now reads the level before the log, which is what [roll-1](bugs/roll-1-the-previous-release-panics-on-a-newer-log.md) lacked.

## The old rules

One predicate, `Level.Old`, replaces the names, and its comment lists the rules. Only the replay asks it, and the proxy and `backup`, which may still be pointed at an old cluster.
The review wanted `Fits`, `errMisjudged` and the `old.go` files deleted too. They stay, since old logs need them.
A leader no longer forecasts an old entry. It counts one as a full load, and so applies it before it decides a write.

`TestDigest` printed the same for 100 seeds before and after the deletions, with the simulator at levels 10 and 11 in both.

## Runs with the old binaries

Five nodes took plain writes from one client throughout. First one node got the new binary too early, and went back. Then all were killed, and upgraded with some lost, which returned with the old binary, and at last with the new one.
The early node's folder kept every byte and date. The lost ones served nothing, and joined once upgraded. One run each, on a busy machine:

| From | Lost | From `finalize` to ready | Acknowledged writes | Missing |
|---|--:|---|--:|--:|
| d0d74786 | 2 | It took `recover`. | 15,908 | 0 |
| 7ce2934a | 1 | 6.1 s, of which 5 are the grace period | 12,584 | 0 |
| d6876b1 | 1 | 6.1 s | 13,291 | 0 |

**A wrong guess.** Three of five were expected to start unaided, by their sync marks. But marks count only beside a node that has stayed up, so this is the usual wait after a power cut.

From 1b9dac7c, TestARollingUpgradeUnderFaults passed on 398,311 operations, with a rollback and every fault before and after `finalize`.

## What did not end

[disks-2](bugs/disks-2-replies-filled-the-disk.md) was expected to end too. That assumed that old folders are refused. A volume that d0d74786 has filled is still full.

## Tests that changed

| Test | Now |
|---|---|
| All seeds and stories of the simulator | They began at level 8 or 9 unless they asked for more, and now at 10. A quarter of the seeds finalize to 11 on the way, and half begin there. The stories with sync marks no longer run with one fence for all; those scripts keep their seeds. |
| `commitNoFurther`, for the two tests of holds that ran out before a leader | It lowered an acknowledgement's index and left its fingerprint, which level 10 takes for another history. It now clears that. |
| TestBeforeFinalizeADeposedLeaderDoesNotSayNoRoomOfACommittedID | An ordinary test. |
| Three planted bugs of `rejoin` | Their patches name the lines that remain. "A start without a proof gets no fence of its own" is then the same patch as "raises no fence", and is merged with it. "A restart forgets the fence" was caught only at level 9, so TestAVoterThatHasLostItsMarkStillCatchesAFolderThatHasRunElsewhere has a new case for it. |
| TestARefusalForLackOfRoomHoldsForEveryAttempt | At level 10 a refusal first has a row, so the story missed the planted bug "thresholds left out of snapshots". It is now also told with the date closed. All other planted bugs were caught. |
| TestBeforeFinalizeALeaderKeepsTooMuchWorkOutOfTheLog | TestTooMuchWorkFailsThoughTheLeaderCouldNotForeseeIt, at levels 10 and 11, where replicas stop the write, or refuse it. |
| `atBothLevels`, FuzzEncodedWrites and the shortage test of `machine` | Levels 10 and 11, in place of 9 and 11, since no leader proposes at 9. The replay at 9 keeps its tests and its digest, and TestALeaderDecidesNoWriteBehindAnOldEntry is new. |
| TestAnOldEntryOfCopiesIsAppliedInLittleMemory, marked for data-2 | TestAnOldEntryOfCopiesTakesLittleMoreMemoryThanItsData. **It demands less:** the old one wanted 100 MB of confirmed values in 64 MiB. |
| TestAZoneIsPreferredOnlyIfItExistsAndEveryReleaseKnowsHow | TestAZoneIsPreferredOnlyIfItExists. Every release knows how. |
| TestANodeBelowTheLevelOfDifferencesGetsAWholeMap | TestANodeWhoseVersionIsNotKeptGetsAWholeMap. Every node takes differences. |
| The tests of old folders, old recoveries, old replacements and the previous release | They finalize first, and then demand what they did. |
| TestAReleaseThatSkipsALevelTouchesNothing | That release waits and names the step, where it exited. The folder must still be unchanged. |
| TestBackupsCrossARollingUpgradeBothWays | The backups must now be of one instant, which level 10 allows. |
| TestAfterARollingUpgradeTheEarlierReleaseSaysWhyItRefusesANewLog | An ordinary test with 1b9dac7c, and with a hash in the log. The folder must be unchanged too. |
| TestAMemberThatIsStartingDoesNotSayThatItHasNoCluster | It opens its folder as a node does. |
