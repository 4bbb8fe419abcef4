# Steps for the batches of job queues

**Problem.** BullMQ's scripts work in fixed batches of 1,000 jobs, which passed the 500,000 steps. The script was undone, so every later try met the same backlog (`bugs/conn9-1.md`).

**Where the steps go.** A build without the limit logged each script, with BullMQ behind `proxy --tag`, on three busy cores. Thousands of steps:

| Script, with 1,000 jobs | All | Source | Keys and effects | Calls | Time |
|---|--:|--:|--:|--:|--:|
| `moveToActive`, promoting | 727 | 67 | 349 | 4,011 | 17 to 31 ms |
| `moveToFinished`, removing by age | 854 | 317 | 264 | 2,024 | 9 to 13 ms |
| `drain` | 693 | 74 | 236 | 3,006 | 7 to 10 ms |
| `obliterate` | 687 | 90 | 257 | 3,008 | 8 to 10 ms |

One `moveToFinished` can do both of the first two batches, which comes to 1.5 million.

**Wrong guesses.** We expected charges far above the real cost. But a step takes 10 to 45 ns here, and the commands' are the slowest. And a transaction already pays once for each source:
a flow of 30 children failed because its two sources took 370,000 steps together.

| Option | Result |
|---|---|
| Charge nothing for the source | `moveToActive` still needs 660,000. |
| Charge less for commands | They are not overcharged, and the pacer and the leader's load go by these steps. |
| 1,000,000 steps | A job that finishes during both batches still runs twice. |
| 2,000,000 steps | Every endless loop takes four times as long. |
| **500,000, and 1,500,000 more for sources and commands only** | Chosen. A loop without commands ends as before. |

No charge has changed. The further steps exist from level 12, and depend only on the script's own charges, so they are the same at every replica.

**Cost.** `BenchmarkScript`'s endless loops of commands take 14 to 25 ms, and took 4 to 11. `BenchmarkLongestWrite`, a full transaction that ends with such a loop, takes up to 57 ms, and took up to 40.

**Still refused.** `drain()` and `clean()` without a limit have no fixed batch. By the figures above they pass the limit at about 2,000 and 1,000 jobs, and change nothing. `obliterate()` and `clean()` with a limit go in batches.
