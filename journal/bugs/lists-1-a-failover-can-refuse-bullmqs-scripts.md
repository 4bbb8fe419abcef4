# lists-1. On a slow machine, a failover can refuse BullMQ's scripts

**Found** by TestQueuesAndAdaptersOutliveTheirLeader, in 2 of 20 runs, with 18 clusters and three busy loops on three cores. Both came at a change of leader that the stalls had caused, before the test's own kill.

**How it showed.** BullMQ and asynq got `NOTAPPLIED overloaded`. The write had not happened, but neither library sends it again.

**The cause.** The proxy owes a write that an election catches its verdict within two election timeouts. It kept to that in two places, of which the first reading found only one:

- A line sends no script that still waits after one and a quarter timeouts.
- Package `settle` cancels any write that is still out by then, if the backlog moves slowly. The line then refuses all that waits behind it.

BullMQ's scripts have 20 to 39 KiB, and a byte of source counts as 8 steps even if it is compiled already. So about two fill a round, and a dozen take too long if rounds are slow.

**The fix.** Under `--tag`, a write without an ID has its whole `--timeout`, whether or not an election catches it. Such a program was written for Redis, so a quick refusal is of no use to it.
Nodes still decide each attempt in time, and the proxy sends a cancelled one again under a new ID. Writes with `REQ` or `ONCE` keep their deadline.

| Option | Why not |
|---|---|
| The same without `--tag` | 1b9dac7c promises those clients an answer within two election timeouts, and they were told to handle `NOTAPPLIED`. |
| A sequence pays for each source once | That changes where every replica ends a sequence, so it belongs to the log's format. Slow enough rounds would still refuse. |

Scripts after which a node rests for 38 ms were sent through a proxy with a tag, and the leader was killed 60 ms later:

| Connections, and scripts on each | Refused before | After, two runs |
|---|--:|--:|
| 1, and 60 | 3 | 0, 0 |
| 60, and 1 | 41 | 0, 0 |
| 12, and 6 | 63 | 0, 0 |

**The cost.** Under `--tag`, a long pipeline of plain scripts takes as long after a failover as it would without one.

**Tests.** TestOnlyAPatientRelaySendsAPlainScriptLongAfterAnElection and TestAPatientWriteThatAnElectionCatchesIsCancelledOnlyForItsDeadline, one for each place.

**A changed test.** TestQueuesAndAdaptersOutliveTheirLeader was skipped at any refusal, and now fails at any. It keeps its election timeout of 200 ms. It has the untimed tests' lease of 10 s and no early suspicion, since a stall of the machine rightly makes a write `late`.
TestLibrariesUnderATagOutliveTheirLeader still kills leaders with the real lease.
