# 209. What the later fixes cost

These are the figures for the fixes that followed [journal 207](207-what-the-fixes-cost.md). Each bug's own file has the costs that only it has.

## Rate and latency

The same closed loop as there, on 32 quiet cores, with d0d74786 and 4725fcc1 in turn. The noisy neighbour takes half of one node's processor time.

| Three runs each | d0d74786 | 4725fcc1 |
|---|---|---|
| Million operations a second | 1.48, 1.80, 1.79 | 1.67, 1.65, 1.96 |
| Write p99, ms | 33.8, 21.8, 22.3 | 22.0, 22.3, 21.1 |
| With the neighbour | 1.60, 1.66, 1.79 | 1.83, 1.65, 1.82 |
| Its write p99, ms | 23.0, 23.2, 22.3 | 21.6, 23.2, 23.8 |

The differences are within the noise.

## Surges

`compare/overload.sh` at three times capacity, with small values: a killed or a frozen leader, with 4 or 200 clients, nine runs of each. Every history went through all of its checks.

| Of 36 histories | d0d74786 | a40013ef |
|---|--:|--:|
| Passed | 24 | 33 |
| Had late verdicts among the sampled writes | 10 | 3 |
| Had any other violation | 0 | 0 |
| Were left undecided by Porcupine | 2 | 0 |

The host was busy during d0d74786's first twelve runs, which had both undecided histories.

So the promise is kept more often, and still not always. The generator, which times every write, also saw late verdicts in at least four of the new build's runs whose sampled histories passed. The last came at 804 ms.
Only 14 of its runs met all of the script's targets, against 10 for d0d74786.

## The fixes up to 7b2d50b7

Only the runs with the noisy neighbour were kept.

| Three runs each | d0d74786 | 7b2d50b7 |
|---|---|---|
| Million operations a second | 1.67, 1.65, 1.61 | 1.50, 1.60, 1.75 |
| Write p99, ms | 22.9, 23.4, 22.9 | 27.4, 23.4, 22.5 |

Of 50,000 fresh seeds from 4,000,000, one failed at 2f2402b1. It passes with the fix of mute-1.
