# 365. A review of leads, loads, healing and clients

A model that wrote none of them reviewed entries 333, 338 to 341 and 344 to 346, in about half an hour. Most of that was reading.

## Findings

- **A resumed load could exit with 0 and lack keys:** [load-1](bugs/load-1-a-resumed-load-lacked-keys.md).
- **An outbox that had used up its IDs dropped results:** [outbox-1](bugs/outbox-1-an-outbox-without-ids.md).
- `load --again --replace` starts anew once its bookmark says finished, even if that run then failed or was killed. So a script that repeats it until it succeeds can overwrite a sale. That is left: it is what the flags ask for.

## The check of the stopwatch

Entry 340 is right that seed 2291 of `lead` shows a wrong check. Only a write sets a deadline, so the promise is that the stopwatch gains nothing since the last write, and all of a recovered state's writes came before the recovery.
The check now counts from the moment at which that state was made. It thereby also judges the first entry, which it had taken on trust.

| | Old check | New check |
|---|---|---|
| Seed 2291 | fails | passes, with seeds 2000 to 2599 |
| A planted recovery that sets the stopwatch forward by 1 s, in 100 seeds | 0 fail | 92 fail |

Three older planted bugs of the stopwatch are still caught. Time that is lost before the first entry may now be regained, as after any write: a planted 20 ms passed 40 seeds under both checks.
A first version failed groups that are recovered empty. Those have no keys, and begin to count as new ones do.

## What held

| Subject | How it was tried | Result |
|---|---|---|
| `id-lead` | Orders of lowering, restores, recoveries and `--groups` were argued from the code. The planted bugs of the fence were run. | No ID is applied twice, but in the two cases of [the fault model](../docs/fault-model.md#limits). |
| The same, while it falls | One node was killed 20 s after `id-lead 1s`, and restored from an archive that lacked two writes, dated 40 and 45 s ahead | Both got `EXPIRED`, and a new ID committed after the time that `restore` printed. |
| The same, beside 1b9dac7c | `init --id-lead 1s` with one old node of three, since a founding checks the setting against the newest level | The founding is refused. |
| `delete --match`, `restore --tag` | Read | Nothing found. `--yes` scans again, so it also deletes matching keys that were made after the listing. |
| `--vouch-after`, a folder's failed sync, stopped replicas | Read | No loss was found. The flag is off in the command, the service and the chart. |
| Java, asyncio, and both kinds of batch | 25 s of scripts that return their own argument, through a proxy that was frozen beyond the timeout and killed, seven times each | None of 164,295 replies was another call's, beside 62,646 cancelled tasks and futures. The programs were not kept. |
