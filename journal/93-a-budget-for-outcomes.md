# 93. A budget for outcomes

## The problem

At a limit of 8 MiB, 300,000 losing holds left no key, 143% of the limit, and `OOM` for a free seat. Every write left an outcome for the retention period, a refused one too.
So buyers who kept trying kept the node full, and nothing bounded it. That is a sale's usual traffic.

## Outcomes that nobody can ask for

A plain write's ID is made up by its node, which alone waits for it. The proxy's IDs look like any client's, and a gateway may `CANCEL` them later.

| Option | Result |
|---|---|
| Record no outcome for a write that changed nothing | Wrong. Its origin may propose it again after an election, and a hold that was told that it lost could then win. |
| The origin tells the group when it has the answer | Argued only. It costs log for each write, a dead origin never tells, and a copy that is still on its way would be executed again. |
| **A second floor, the mark, for these IDs alone** | Built. |

Such an ID is *brief*, and is a UUIDv8, so the kind costs no byte and no client can write under one. Its rows have buckets of their own.
The mark is stamped on entries, never falls, and rejects any copy below it. So it cannot make an answer wrong, only unknown. To avoid that too, it moves only while a member wants the room,
stays five election timeouts of service behind, and waits for any write that an origin says is undecided.

## Outcomes that must be kept

Those of clients' IDs stay for the whole retention. When they have no room, new writes must be refused, and the refusal must itself leave no row. Yet `not-applied` has to hold for a copy that comes when there is room again.

| Option | Result |
|---|---|
| Shorten the retention | It breaks a promise. |
| The origin or the leader refuses | Wrong without `FAILFAST`: another attempt may be on its way. |
| Refuse all IDs up to a date | Argued only. It is simple, but stops releases too, just when they are needed. |
| **A bar: one row for a second's IDs, which lets only worthier writes pass** | Built. |

A release that finds its key frees more than its outcome takes, so it always passes. Confirms and cancellations have a reserve. Worth is judged only by keys that are unchanged since the bar was set,
so it never rises, and a refused write stays refused. The cost is that IDs of that second may still be refused after there is room, and so may a release of a key that was written in it.

Keys may have the whole limit. Kept outcomes have an eighth besides, and borrow what keys leave. Only the borrowed part counts against keys, or refusals would take the room that a delete had freed.

## Checks

The proof of `fate` has the mark and the bar, and fails without either rule. That a worth never rises is assumed there, and tested on random writes.
The simulator has a script of shortages, which passed 1,500 seeds, and catches four planted bugs.

| On three nodes, one run each | Result |
|---|---|
| 300,000 plain losing holds, at a limit of 8 MiB | No `OOM`. A free seat is held, and the outcomes shrink below 3 MiB. |
| 1,500,000 losing holds with IDs, in a process of 128 MiB | 871,266 got `no-room`. Outcomes stayed at their 24 MiB, and the process at 73, also through a restart. None of 4,007 releases failed. |
| 6,700,000 plain writes at 200,000 a second, in a process of 128 MiB, with a timeout of 500 ms | 41% were refused for their outcomes: five timeouts' worth is more than the 18 MiB that so small a process has for them. No release failed. |

## Tests that changed

| Test | Change | Why it is as strict |
|---|---|---|
| The simulator's audit, in `TestSeeds` and the stories | In a run that has had a bar, a refusal need not be in the table. In one that has had a mark, a plain write below it may end as unknown. | No later entry may contradict the refusal. Other runs are judged as before. |
| The audit's `isVoid` | It knows `no-room`. | The ID must then never commit. |
