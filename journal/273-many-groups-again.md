# 273. Many groups, again

## The problem

1,024 groups served a third of what 64 do ([172](172-fewer-rounds-for-many-groups.md)). We expected the reads' rounds to be the cause, and were wrong: [one check for a node](272-one-check-for-a-node.md) gained 4%.
The profile had rounds of writes first, and then ticks and heartbeats. And the stretched intake made reads, which are five operations in six, wait for as long as writes.

## Two changes

**Only writes wait.** The stretcher now sets the period of the [gatherer](191-reads-pass-while-writes-gather.md), and clients are read every 3 ms. That is affordable since reads are confirmed by the node. The shards take turns within a long period.

**Appends stand for heartbeats.** Where groups may [sleep](138-idle-groups-sleep.md), a leader whose log grows, and whose followers keep up and are heard by echoes, gives Raft one tick in five. It goes back to all of them once the writes stop, so a group falls asleep as soon as before.

A quiet 32-core machine, an even load, 20,000 in flight, one run of 3 s each. The first three rows are of an earlier sitting.

| | Thousands a second | For a core-second | Median write; read, ms |
|---|--:|--:|---|
| Before | 651 | 33 | 35; 27 |
| With [270](270-a-followers-short-path.md) and the first two changes of [271](271-one-sync-for-an-intake.md) | 716 | 37 | 32; 24 |
| And node checks | 743; 658 while profiled | 39; 34 | 32; 24 |
| 1b9dac7c | 736 | 37 | 32; 24 |
| Only writes wait | 810 | 39 | 38; 16 |
| **And fewer heartbeats** | 901; 715 while profiled | 45; 39 | 34; 14 |
| …with clients read every 6 ms | 911 | 46 | 33; 15 |
| …with periods of up to 48 ms, at 3 and 6 ms | 893; 967 | 47; 51 | 48; 13 |
| 64 groups | 2,182 | 157 | 14; 7 |

The longer period was not taken, since writes pay more than the rate gains. As built, the p99 is worse: 90 ms against 65 for writes, and 79 against 57 for reads.

**The bar of 70% is missed.** A group still has about two writes for an entry, and one batch of reads for a turn. Each touches a few dozen cache lines of a replica that has gone cold: no function has 4% of the profile.
Only fewer logs would remove that, by several groups sharing one or by splitting groups as a cluster grows.

## Tests

`TestTheIntakeIsOnlyAsLongAsTheBudgetOfEntriesNeeds` is now `TestThePeriodOfWritesIs…`, with the same loads and lengths.
