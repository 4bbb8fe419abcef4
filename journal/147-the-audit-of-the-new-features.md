# 147. The audit of pools, scripts, the feed, upgrades and the sync mark

**The problem.** [The audit](../audit) sent no pools, scripts, feed or carts, had no upgrade, and dropped the sync mark at nearly every kill.
A model that wrote none of those parts added them. It wrote the judge from the documents, and read the server only to aim the faults and to mend what they found. The results (`results/audit.md` at 69a0d942) have the runs.

## What it found

**`IDAHEAD` for a write that was executed,** once in 3.5 million calls, through the proxy. The ID was 60.55 s ahead, and two nodes were frozen.
The proxy sends a second copy when a node is silent. That got `IDAHEAD`, and the first could be executed once its node woke and the ID was valid.
The proxy already passed on other errors only if no second copy was open. `IDAHEAD` now follows that rule, and is otherwise `unknown`. The Go client always said `Unknown`.
That alone gave seven needless `unknown`s in the next run. So the proxy first asks about an ID that is over 30 s ahead, which leaves no copy.

**Two moved folders lost writes.** One node is away. Two others go on with copies of their folders. Later the last two are down, and the two start on their originals, whose marks still fit.
After the grace period they served with the first, and the nodes with the true history then panicked at each start. 7ce2934a waits, and loses nothing.
[Journal 132](132-the-sync-mark.md) accepts this as a case of two old copies. But those could lose only a write that one other voter had, and this loses all since the move.

| Option | Verdict |
|---|---|
| **A start that ends a chain removes that chain's mark from its machine** | Built. It closes the case for a folder that is moved on one machine: `moved-together` had 1,975 wrong cases before, and none after. |
| Name a mark for its chain, and not for its path (argued) | The same gain, and a moved folder would keep its proof. It changes how marks are found and swept. |
| Never count two proofs in a bare majority (argued) | Also closes it for copies on other machines. But with a zone down, restarting two processes would need an operator again. |

That left it open for two copies that start together on other machines, or without marks. A sentence in the fault model is no fix for a loss that the release before did not have, so **the third option is now built too.**
A bare majority counts one proof, however long it waits. Several processes that restart together while a zone is down need that zone or `recover --yes`, as they did at 7ce2934a.

TestTwoFoldersThatHaveRunElsewhereTogetherWaitForTheOthers now waits for three grace periods, where it stopped short of one. Five checks demanded the withdrawn rule: a row of TestEnough, the last steps of
TestABareMajorityServesThroughRestartsOfItsProcesses and TestAZoneDownAndProcessesRestartedIsNoOutage, and the audit's `bare-restarts` and `unsynced`. They keep their restarts, and now bring a further voter back.
TestAnOldCopyBesideASyncMarkDoesNotCount now sets its mark aside where the first option cannot remove it.

## Whether the plans can fail

The judge's tests have 26 more falsified records. Six bugs were also planted in the product.

| Planted bug | Plan | First try | After sharpening |
|---|---|---|---|
| Any end of the log fits the mark | `copies` | passed | 1,520 wrong |
| A fence voids no proof | `copies` | passed | 1,463 wrong |
| No `fdatasync` | `unsynced` | passed | with direct writes off too: all five disks damaged |
| A replica in doubt answers a leader's checks | `deposed` | 7 stale reads | |
| A check is answered whatever its term | `deposed` | **passed** | not sharpened |
| `Get` returns the client's own buffer | `rush` | 97,105 wrong | |

**Wrong guess: that freezing two nodes makes them miss writes.** They had heard of the third's acknowledgements before that, which exposed every old copy without the mark.
Now they are cut off before the copy is made, their connections are reset, and the election timeout is 1 s, so that heartbeats are rare.

The log is written past the page cache, and a loop device has no cache of its own, so no plan can show a missing `fdatasync` of the log. A deposed leader that gets an answer to its check also hears of the later term on that link, so the fifth bug needs a finer fault than a cut.

## Tests that changed

| Test | Change | Why |
|---|---|---|
| `cut-off-only` | Accepts `unknown` from a proxy after its whole timeout, if no majority could serve in the last second of that. | It held a proxy to a node's promise, and failed 712 answers that [the proxy's manual](../docs/proxy.md) describes. Two falsified records guard the excuse. **Its author made this change, and no other model has checked it yet.** |
| The sale of every plan | A third of the seats' writes are to pools or are scripts, and fifteen readers follow the feed. | So that every fault meets them. |
| Connections that send less than once in 800 ms | They are opened anew each time. | In `sleepers`, one that a kill had closed 1.3 s before was taken for shedding. |
| `restore` | Restarts the proxies. | The manual says to. |

The first `upgrade` also reported a level that rose by itself. The earlier release's `status` has no level, which the plan had read as 0.

## The check of the last fix

A model that wrote none of da4a2dc3 checked it, and ran the audit (`results/audit.md` at 69a0d942) once more.

**It closes the loss of two moved folders.** The quorum that admitted the copies had one more than a majority. So the originals and those who missed it are at most a bare majority, with two proofs.
A swap's pair is one vote with the worse of its doubts, so the count is the same; that is argued, and was not run. The simulator's story was varied, outside the repository:

| Moved | Before the fix | With it |
|---|---|---|
| Two of five, or of seven | Lost writes | No leader; whole once the others return |
| Two of three | Lost writes | No wrong leader. Not whole 10 s after the third returns, since a majority has forgotten. |
| **Three of five** | Lost writes | **Lost writes, within the grace period** |

In the last, the three originals and the voter that was away are four proofs, which act at once. Three old copies are outside the fault model, but four starts without proofs would wait for the grace period.
Taking `c.proved > majority` out of `provedEnough` restores that wait, and fails both stories of TestVerdictsDoNotWaitForALostVoterAfterARestartOfProcesses. It is left open. `proof/fences` has only one folder that moves.

**The changed tests fit the promise that now holds.** The story of two folders is stricter, and fails without the fix. Every single restart must still recover unaided. Three gaps remain:

- After several restarts the further voter returns at once. So none of them checks that the group stays without a leader, or that `status` and `recover --yes` then help.
- TestAZoneDownAndProcessesRestartedIsNoOutage brings back the whole zone, and so shows nothing about proofs in that step.
- `moved-together` moves within one machine, and passed before this fix. Only the simulator and TestEnough guard it.

**No manual or command promises the withdrawn rule.** `status` asks `Count.Enough`, and `can-stop` counts only trusted voters. Journal 132's "more only after the grace period" no longer holds.

**`restore` fails through the plan.** It fills the disks after the nodes have taken their reserve of 16 MiB. In one run with a listing added, a backup of 280 KB took 336 KiB of that reserve, and the listed node had all 17 snapshots.
That run then made room and went on through the power cut, and nothing was lost. The judge objected only to 87 `OOM` refusals, all within 0.2 s as the sale began, before the nodes had seen the room.
The plan should fill the disks before the nodes start, or use a backup that is larger than the reserve. Until then the audit has no failed restore.

The stricter rule hid three planted bugs, since their stories restarted two voters with proofs, and no longer needed the fence or the clock to refuse.
One story now cuts a voter off where it crashed it, one gained a twin that does so, and that one also demands that the proof ends. All three bugs are caught again.
