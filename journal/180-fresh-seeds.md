# Cheaper seeds, what fresh ones found, and a level for new commands

## The cost of a seed

A release runs 100,000 fresh seeds, and 3,000 had taken 190 s on 32 cores, or 2 s of a core each. On four cores a seed took only 0.37 s.
That gap is not explained, since 32 free cores were not to be had. Separate processes with `GOMAXPROCS=1` share no collector, and took about 0.3 s a seed after the changes below.

The guesses were the collector's settings, page faults and invariants that rescan. All were wrong: collection took 1%, the kernel 2%, and the invariants 3%.

| Cause | Share before | Change |
|---|---|---|
| `health.quartile` passed pointers to a function value, so each judgement moved its readings to the heap, on real nodes too. | 37% of bytes allocated, 8% of time | It passes copies: none, and 4%. |
| Each turn looked at the lanes of 65 nodes. | 4% of time | It looks at those that exist. |
| A new list for each frame, a copy of each message, a closure for each turn | about 20% of bytes | They are used again. |

These were timed only together, and once: the digest of 40 seeds took 14.3 s before and 9.9 s after. It is `a443849fa55278aa` both times. A seed allocates 72 MB instead of 148.
What is left is flat, and mostly the product's own code.

A planted bug's time is mostly its build: six were each caught within 46 seeds, and one in `kv` builds in 10.1 s of processor time.
Leaving out the stories, where the seeds are to catch it, makes that 7.2 s, and was kept. Not optimizing the simulator's package gave 8.2 s, and not optimizing any 6.7 s, but those slow the run.

## What fresh seeds found

Of 28,125 seeds from 1,000,000 up, run on main as it moved from 57cdb466 to 6272b3e0, 2 failed. So did seed 361. None showed a wrong answer or a lost write.

**Seed 1004238: a fresh plain write was cancelled after a cut had healed.** The answer was true, but needless.
A reading of the leader's clock had waited 420 ms behind the cut. The origin accepted it, since a long way to the leader lengthens leases.
Once the way was short, the reading's error was more than a whole lease, so the write's deadline had passed when it left. That could last until the next reading, for up to 10 s on an idle node.
Whether a reading is timely is now asked at each use, and not only when it arrives. A story shows it, and fails without the change.

**Seed 1017508: plain writes got `no-room` for a second, 2.7 s after a shortage had ended.** Again true, and needless.
An origin dates an ID by the latest that group time can be, and in a storm that was 2.7 s too late. The write was refused, and a refusal holds for a whole second of IDs.
With the default retention, an ID could be a minute ahead. An origin that is over a second unsure of group time now asks for it first, which costs that write a round trip.
A story shows it with a clock that leaps, and fails without the change. A client whose own clock is fast can still have this effect on other `REQ` IDs.

**Seed 361: the check `prompt-unknown` was wrong, and is changed.** The core had handed back all seven parts of a sequence as skipped, 17 ms after they came. The node was by then cut off.
They went again one after another, and each was answered in time. The trial ended before the last ones had their turn, and the check charged their wait to their first submission. A longer trial would have passed.
A part that is waiting at a cut-off node is now timed until the core handed it back. The limit is the same, no call goes unjudged, and nothing changes for a node in the majority.
It remains true that such a connection waits up to 400 ms for each command in turn.

## Three old questions

**Can a node's ID be given out again after a lossy recovery of the placement group?** No such recovery exists since [82](82-generations.md) and [83](83-salvage.md).
`whyNotRecover` refuses it, which a test holds, and so does each participant. A salvage founds a cluster with a new random name. The suspicion is deleted from `proof/REVIEW.md`.

**Did the committed failure file of `TestAgainstModel` show a real bug?** Yes: after a restore, a snapshot's difference was refused. It fails just before dda8ea3f, which mended that, and has not replayed since.
A test of that case replaces it, and fails if the fix is undone. Git now ignores such files.

**What keeps a new command from stopping older replicas?** Nothing did. A row now has a `Level`, and a test fails if a row is added without a new one.
Reads need it too, since they reach the log in transactions and sequences. So do commands with only a compact form, since a script that calls one would succeed on one replica and fail on another.
A script therefore goes by its entry's level, and below it gets the very error that an older release gives. A proxy does not know the level, so the node checks what the proxy has encoded.
No row has a level yet: the tests lend one to `GETDEL` and `TYPE`.

## Tests changed

- `prompt-unknown`, as above.
- `TestPlantedBugs` builds less, and checks the same.
- Two tests' calls of `syntax.CheckWrite` pass the new argument.
