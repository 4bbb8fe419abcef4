# instant-7. A backup of different instants exited with 0

**Found by** the model that found [instant-6](instant-6-starved-nodes-found-no-cut.md), whose fix left this as it was.

**How it showed.** The backup warned in its last line, exited with 0, and silenced the alert. A scheduled job would notice nothing, until a restore had half-sold carts.

**Cause.** Failing was taken to mean leaving no file, and a cluster in trouble needs its backup most. Two more faults were found by reading.
If the cut was lost after the header had been written, `--verify` did not know. And only one node was asked for a cut, though it might be the only one that cannot reach some leader.

**Fix.** The file is kept, the status is 3, and the alerts do not count it. The header has each group's entry of the cut, so `--verify` sees a group that was copied later, also in a stream.
If the first node finds no cut, two more tries go to nodes that are up.

| Not chosen (argued) | Why |
|---|---|
| Fail without a file, unless a flag is given | The job that runs during an outage would leave nothing. |
| Start over when the cut is lost | A stream cannot, and a cut that outgrew its memory would do so again. |
| Give 3 for a salvage, or in verifying a file of d0d74786 | Nobody can take a better one, and their documented steps stop at a failure. `restore` fails if it finds a half-sold cart in them. |

**Cost.** Until an upgrade is finalized, each backup exits with 3, and a job that discards failed backups must be changed. One that finds no cut takes about 10 s longer.

**Tests.** TestABackupThatHasLostItsCutSaysSo now checks the status, and TestAnotherNodeFindsTheCutIfTheFirstCannot the further tries. Both fail without the fix.
TestBackupsCrossARollingUpgradeBothWays demands the 3, and still restores the file. TestABackupInMidSaleTearsNoCart goes by the status.
