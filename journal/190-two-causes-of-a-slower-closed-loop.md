# 190. Two causes of a slower closed loop

## Shards waited for the readers

[Entry 159](159-what-limits-the-closed-loop.md) ends with an even closed loop that had lost a ninth of its rate. A trial build put each suspect behind a variable. Three runs of 2.5 s each, in turn, on 32 EPYC cores with no stolen time:

| | Thousands a second | For a core-second | Median write, ms |
|---|---|---|---|
| 6b37dcef | 1,357 (the machine's first run), 1,813, 1,874 | 110, 150, 162 | 16.2, 15.2, 15.0 |
| 72943cd1 | 1,566, 1,618, 1,607 | 121, 129, 133 | 17.9, 17.3, 17.4 |
| **…but shards do not wait for readers** | 1,827, 1,755, 1,842 | 141, 120, 135 | 15.0, 15.6, 14.9 |
| …but segments are filled with zeros | 1,659, 1,626, 1,604 | 158, 148, 139 | 16.9, 17.4, 17.7 |
| …but spare batches are not bounded | 1,649, 1,624, 1,612 | 153, 151, 133 | 17.2, 17.4, 17.4 |
| …but without d4472e68, and a shard gives its thread back at once | 1,648, 1,635, 1,620 | **164, 160, 156** | 17.2, 17.2, 17.5 |

The wait is deleted. It was a barrier, and every round then lasted as long as its slowest reader.

## Shards kept their threads

We first took the middle column for the host's noise. Then a profile of the peak had 2% in `pselect6`, which only [a shard's own thread](161-a-thread-for-a-busy-shard.md) calls.
No shard gets a thread at the slow paces. But one that had got it earlier, in a bulk load or a burst, kept it while it was 15% busy, and took many small turns outside the rounds. The last row above had shown that.

Now one condition decides both getting a thread and keeping it. [Within one run](191-reads-pass-while-writes-gather.md#the-method), threads for all shards that are 15% busy took the peak from 164 to 142 thousand a core-second, at the same rate.

## Why `on-sale` costs more than at 69a0d942

That is the thread itself, and not d4472e68, without which three runs did 68, 67 and 58 thousand a core-second against 70, 68 and 60. Within one run:

| | For a core-second | Mean write, ms |
|---|--:|--:|
| As it is | 71 | 6.7 |
| The thread looks for work every 200 µs, not 50 | 76 | 7.0 |
| No shard has a thread | 84 | 7.1 |

It stays, since writes settle sooner, and one group reaches 1.2M a second only with it.

## Tests

`TestPacedWorkWaitsForTheClientsThatAreBeingRead` is removed, with the wait that it described. `TestABusyTaskLosesNoWakeAsItGetsAThreadAndGivesItBack` has a further case, for a slow pace.
