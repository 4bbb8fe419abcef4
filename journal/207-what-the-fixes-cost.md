# What the fixes cost

Many fixes touch the path of every write or read: a meter of work, fingerprints on appends, a second place to look for an ID, the leader's stopwatch in each round of reads, and one date for each command.
An earlier fix for late verdicts had taken a noisy cluster's write p99 to 3 s unnoticed, so these were measured together, at fe2e31a6 against d0d74786.

Five nodes had four cores each of a quiet AMD EPYC with 32, and `verdict bench --keys 500000 --rate 0 --in-flight 90000` had twelve, for 8 s after 4 s of warmup.
In the noisy runs, four busy loops shared the first node's cores. The two commits ran in turn.

| | d0d74786 | fe2e31a6 |
|---|--:|--:|
| Million operations a second | 1.55, 1.78, 1.83 | 1.71, 1.67, 1.81 |
| The same, with noise | 1.70, 1.89, 1.86 | 1.60, 1.81, 1.75 |
| Write p99, in ms | 23.9, 22.0, 21.5 | 21.6, 23.2, 21.9 |
| The same, with noise | 23.6, 22.5, 22.4 | 23.0, 25.9, 22.0 |

The new code was slower in five pairs of six, by 1 to 6%, and used about 2% more processor time. No answer was wrong. No fix was timed by itself here; the entries in [bugs](bugs) have the costs that were.

## What testing the fixes found

Each group of fixes went to a model that had not written it. Every one of those found bugs, and most found some that the fixes had caused: see room-1, meter-2, fences-6, carts-1, doors-3 and dates-1.
Nearly all were in a case that the old code had handled by accident, and that the fix's own test did not have.

## The audit

`audit/short.sh` ran at 8e89085f, on a busy machine: 27 plans and 4,609,180 calls. No data was lost. Its judges called 22 answers wrong, and 13,722 late. A model that had written none of the fixes traced the 22.

| Check | Answers | Cause |
|---|--:|---|
| `feed` | 1 | By reading, the recorder's own bug, sale-1. That is mended, and the audit was not run again. |
| `cancel-cause` | 3 | The Go client now cancels shortly before its `Timeout`, which the judge does not know yet. |
| `proxy-refusal` | 18 | True refusals in elections that no plan had caused, probably on starved cores. Those plans had none when run alone. |
