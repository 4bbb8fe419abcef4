# A61. A slow clock can hide that a node's news of group time is old

Open.

**How it showed.** A replica starts with a clock that is slow by more than the retention period, reads a heartbeat that is as old, and is cut off.
It says `not-applied` to a `FAILFAST` write whose ID has committed and expired. That attempt is not executed, and the caller has vouched wrongly, as in [E3](E3-a-caller-that-vouches-wrongly.md). But an expired ID should never get that answer.
By argument, the false `IDAHEAD` and `UNKNOWN` of A60 can come back in the same way; since [A62](A62-traces-filled-the-memory.md), the first needs less of an error, if the ID is nearly a minute ahead.

So does a node whose machine was paused for that long with both its clocks stopped, and which is cut off when it wakes.

**Who found it.** The developer who mended [A60](A60-old-news-of-group-time.md), in the simulator. Before that fix, it needed no wrong clock.

**Cause.** Until the leader has echoed a node's clock, the node takes that clock to be no slower than its news shows. Here the two agree.
The paused machine sees exactly what a node sees that has just been cut off, and today that one refuses.

**Tried: a poll of a majority.** It mends both cases, and was left out. A node refused a write only once a majority of the voters had answered a probe that left after the write came, and no entry in their logs put the floor above its ID.
A replica did not answer if it had not rejoined, or held a change of members that it had not applied. No clock was used. Both marked tests passed.

But a node without a majority then refuses nothing. On three real processes with two killed, and a timeout of 200 ms, three writes of each kind gave:

| Write, with a new ID | Without the poll | With it |
|---|---|---|
| `FAILFAST` | `not-applied` in under 1 ms | `unknown` after 0.4 s |
| The Go client's `Once` | `NotApplied` in under 4 ms | `Unknown` at its `Timeout` of 2 s |

That breaks D15 of [the promises](../../audit/PROMISES.md), as it is worded: a `FAILFAST` write that a node cannot take is `not-applied` within an election timeout.
It also breaks the protocol's "says `not-applied` the moment that is certain", and widens [A51](A51-no-refusal-without-a-known-floor.md) to every loss of a majority.
It breaks none of the brief's five promises, which let such a node say `unknown`. Every other refusal waits for a round trip.

| Tests | Result with the poll |
|---|---|
| The simulator's, without the large ones | 389 passed, and 3 failed: TestANodeThatHasBeenCutOffSaysSoAtOnce, TestANodeThatMissedAShorterRetentionDoesNotSayNotApplied and TestANodeWithAFastClockDatesIDsAndRefusesPromptly. Each wants a refusal from a node that is cut off. |
| `fate` | TestALeadersLagAndALateEchoTogetherMakeNoNotAppliedWrong failed, for the same reason. |
| 15 of `e2e`, chosen for `FAILFAST`, `Once` or the client | 14 passed. The marked test of [E3](E3-a-caller-that-vouches-wrongly.md) no longer showed its bug. By reading, E3 remains: the poll asks about the floor, and not about the ID. |
| `client`, `settle`, `node`, `server`, `api`, `host`, `replica`, `message` | All passed, before a last change to the refusals above 16 MiB. |

The audit, the large tests and further seeds were not run on it. It does nothing for the false `IDAHEAD` and `UNKNOWN`, or for `FATE`.

**Tried: no refusal before a first exchange.** A node refused nothing until its replica had rejoined, or a probe of its own had been echoed. That mends the first test, and not the second.
No earlier test of the simulator, `fate` or `host` failed. But it breaks D15 at a replica with a right clock that is cut off before either has happened: TestAReplicaThatIsCutOffAfterItsFirstHeartbeatRefusesPromptly was written for that, and fails with the rule. It was left out too.

**Mended in part.** A clock that is set back while the process runs no longer hides a sleep or a pause: see [A92](A92-a-clock-that-was-set-back-hid-old-news.md). That gives up no refusal.

**Why it stays.** No rule can mend either marked case and keep D15 at a node that is cut off. Each case has a twin in which the clocks are right, the news is new and the ID is young.
In the twin of the first, a machine restarts at once, hears one heartbeat and is cut off. In that of the second, a node is only cut off. The node's clocks, disk and messages are the same as in the twin, so it must answer alike, and there D15 asks for `not-applied`.

So this is a choice, and a mend is possible if D15 is given up for such nodes. The refusal was kept because it serves callers who follow the protocol, whenever a majority is lost.
This bug makes `not-applied` untrue only for a caller who sends a used ID with `FAILFAST`, and E3 does that to the same caller with or without the poll. For an expired ID that was never used, the answer is true, though the guarantees say that it is never given.

One narrower rule was not built. If only its process has restarted, a replica could carry the group time on its disk forward by the time since boot.
That needs a new field in the log, and would mend neither marked test, nor a restart of the machine.

**Tests.** TestOldNewsThatNobodyAskedForMakesNoNotAppliedWrongAtANodeWithASlowClock and TestAMachineWhoseClocksBothStoodStillSaysNoNotAppliedOfAnExpiredID are expected to fail.

**Tested** by a model that did not write the fix: the argument was only read. This entry first claimed that a mend must give up every refusal without a leader. That was too much, and the probe of a majority is that testing model's idea. That was before either rule was built.

**Ended:** a refusal speaks only for its attempt, and no node estimates the floor; see [entry 81](../81-say-only-what-is-known-of-an-id.md).
