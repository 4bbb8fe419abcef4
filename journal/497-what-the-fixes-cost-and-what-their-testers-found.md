# 497. What the fixes cost, and what their testers found

**Problem.** About a hundred bugs were mended side by side, from aba25f05 on. Each fix could cost speed, or bring a bug of its own.

## Speed

`results/current/measure.py ./verdict 470 peak` on 32 cores, old and new in turn. Thousands of operations a second, every run:

| Load | aba25f05 | After | The machine |
|---|---|---|---|
| 470 clients | 672, 586, 677 | 521, 479, 604 (6edd555b) | Its host withheld cores. |
| Peak | 2502, 2250, 2728 | 1854, 2449, 2714 (6edd555b) | The same. |
| 470 clients | 739, 930, 960, 928, 939, 929 | 913, 951, 943, 940, 949, 928 (61780dd5) | At most 0.4 cores withheld. |

The first row looked like a loss of a fifth. The third shows none. The peak was not run again.
In the third row, one run of each commit refused over a hundred writes (143 and 115). The cause was not traced.

## Fixes brought bugs

Each round of fixes went to models that had not written it. Every such model found something, so a fix that only its author has tried should be taken as unproven.

- A narrower rule broke a neighbour: an export skipped changes when it listed a group again, and [a trim](360-lists.md) was mended twice.
- A rule was kept at one door and not at another: `REQ` still got a plain error for a copy that might have run.
- Tests had been loosened to pass on busy machines. A model read each changed test; those of seat maps, exports and cancelled resends were made strict again.

TestThreadsThatShareTheJavaExampleGetTheirOwnReplies is now TestThreadsThatShareTheJavaClientGetTheirOwnReplies, since the example became a package.

TestAnUndoOfAMarkGivesNoUnitsToALaterPool is as strict as before, by a second model's reading. But the load now refuses, so no test refunds a restored mark against a later pool.

## Left untraced

- [A proxy of b01ab46a](../CHANGELOG.md#upgrading-from-b01ab46a) that still runs at level 12 refused three or four plain writes as `id-ahead`, within 2 s of a lossy recovery while `id-lead` was falling. None was applied. The new proxy refused none.
- `LSET` of an element of nearly 1 MiB is refused at a place that thousands of `LINSERT`s have bisected, since its hidden name counts.
