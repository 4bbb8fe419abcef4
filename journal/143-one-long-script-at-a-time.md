# 143. One long script at a time

## The problem

[Journal 113](113-scripts.md) left two things open: a flood of runaway scripts could cause elections on few cores, and a replica that catches up ran many in one turn.

The old flood would not fail: nine runs with suspicion passed, on four cores and on two. A burst did fail. A group whose last script was short skipped its node's rest,
so after one short script in each of 64 groups, every shard started a runaway at once. With three nodes on two cores, 11 bursts of 20 lost leaders.

## Options

We guessed that pings went unanswered. That was wrong: the leaders had timed out. So many scripts shared the cores that the shards were too slow to keep their groups' heartbeats going.

| Option | Bursts that lost leaders, two cores | One core |
|---|---|---|
| As it was | 11 of 20 | |
| A long script leaves its loop and yields every 10,000 steps | 18 of 20, most likely since more scripts then run at once | |
| **A leader needs the node's permit once a script proves long** | 0 of 20 | |
| The permit, and yielding | 0 of 20 | 1 of 12; floods 2 of 3 |
| The permit, and a rest of at least twice the real time | | 1 of 12; floods 1 of 3 |
| All three | | 1 of 12; floods 3 of 3 |

Neither addition showed a gain, so both were dropped before they were committed. The final code lost no leader on two cores in 20 more bursts and two floods.

A script asks at 50,000 steps. If the node is resting, the leader throws away the entry and its overlay, and tries again after the rest. That wastes a millisecond, and nothing of it reaches the log.
The rest is now charged while a script runs, and not afterwards. Scripts that are in the log never ask. Steps are counted as before, so no format changes.

A replica applied all entries of one of Raft's messages in a turn, since the log may be trimmed only as far as Raft knows it to be applied. It now tells Raft of the part that it has applied.

## Left

Three nodes and a proxy on one core still lose leaders in a long flood. Followers cannot put off the scripts that go whole.

## Tests that changed

`TestRunawayScriptsCauseNoElection` is stricter: its nodes have the default suspicion again, the flag `-runaway-suspicion` is gone, and it has the burst as a third case.
Two new stories cover the entry that is thrown away, and the replica that catches up.
