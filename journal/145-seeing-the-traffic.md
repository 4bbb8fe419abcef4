# Seeing the traffic

**The problem.** A hot key could not be found, Redis's tools got errors for `SLOWLOG` and `CLIENT LIST`, and a failed login left no trace.
The target: `verdict top` names a tag with a tenth of the traffic within 5 s, at a cost of under 2%.

## What to count

These options were argued. Only the last was built.

| Option | Why, or why not |
|---|---|
| Placement's meters alone | They know groups, but no tags or clients, and smooth over 5 s. `top` shows them as `WORK`, since they explain what the balancer does. |
| A sketch of every request, such as Space-Saving | A hash and a shared write for each command. |
| Sampling only while somebody asks | Each answer takes a window's time, and askers need windows of their own. |
| Every nth command of a connection | It falls in step with a client that repeats a sequence, and no n suits both 100 and a million commands a second. |
| **A random sample of a fixed size, always on** | A command costs two loads and a multiplication. The chance follows the load, and each sample carries its weight. |

A proxy joins reads of many tags in one request, so reads are counted by key, and one random key stands for a request.
The first version made a string of each sampled tag, and failed TestCommandsDoNotAllocate. Tags are now copied into the sample.

**Time.** Five nodes, 48,000 keys and writes a second, and a new tag with a tenth of them: it was first in the list after 0.16 and 0.25 s.
Where it had to overtake an earlier such tag, 1.08 to 1.22 s, in four trials. Its share was given as 9.8% to 10.6%.

**Cost.** Timing old against new in turn could not resolve it:

| | Before | After |
|---|---|---|
| Thousands of operations a core-second: three nodes on a quiet machine, 600,000 a second, `top` asking each second | 151, 131, 152 | 153, 159, 135 |
| BenchmarkPipeline on a busy machine, ns a command, four processors | 1,007, 994, 876 | 1,132, 1,207, 1,129 |
| The same with one processor, and the new build first | 1,028, 823, 1,150, 1,013 | 935, 1,162, 836, 884 |

So the figures are from profiles. Sampling and the slow log take 1.0% of that benchmark, which has no consensus and no disk.
On a real node that used 0.75 cores and was the one that `top` asked each second, all of it took 1.1%, mostly in asking the others.

## The slow log

It times a command from its submission to its answer, by times that the connection has read anyway. Redis's 10 ms is about our p99, so the default is 50 ms.
After an election every command is slow, so at most 128 are taken in 100 ms. Values are left out, which lets a reader, such as an exporter, ask for it.
`CLIENT LIST` needs each connection's mutex. Two that ask at once would deadlock, so it runs outside its own connection's, as admin verbs do.

## The log of refusals

The log already limited each message to a burst of 256, and then one a second. But then one gateway with a stale secret hides every other failed login,
and a script that drains 300 nodes loses lines. Admin actions are now exempt. Refusals are counted by user and host, and logged at each power of two, with repeats as a message of their own.

## Alerts

`max(up) == 0` is empty once discovery has dropped every target, as it does with pods that are gone. The rule is now `absent(up == 1)`.
The dashboard's queries are parsed by `promtool`, and checked against a node's metrics and labels. It has not been opened in Grafana.

## Tests that changed

- TestEachDoorIsShut expects each verb to need an admin, but for those that it lists. `top` and `upgrade-status` were added to that list, as the manual has them. A reader may `SCAN`, so tags tell it nothing new.
- Three cases of `alerts_test.yml` had no series `up`, which now pages. Each was given a node that is up, and expects what it did. One expects the new `runbook`.
