# Storm. A hot group does not recover from a failover while its clients resend

**Mended by [shedding](../95-credit.md), which replaced the parking that is described here.** What follows is from before that.

**Mended for reads and writes on tagged connections, as in the plan. Open for other clients, and at the very limit.**

**How it showed.** Five nodes on three cores served one group near its limit. Most clients gave up after 120 ms and resent, up to five times.
After one slow failover the group held 12 more elections, and had not recovered 23 s later.

The audit's plan `storm` does the same on two cores, at 80% of capacity, with a failover of one second.
At 2cad112, and again at 20679f5, which has W1's fix, no call was served within 120 ms ten seconds later (one run each).
At 70% of a lower estimate of capacity, with a failover of half a second, both recovered.

**Cause.** Once answers take over 120 ms, every call is sent up to six times. That is several times the capacity, so answers stay slow.
A node must read and answer each copy, and it cannot tell that the client has given up on the earlier ones.
These clients ignore the push `delayed`, and send no `FAILFAST`, so the node may neither slow them down nor refuse their writes.

In a run of which no report was kept, four nodes on two cores served about 290,000 calls a second, and were offered 1.4 million attempts. Reading and answering one takes about a microsecond, even if nothing else is done.
Three million attempts stood in the nodes and in the sockets. So a refusal would not be cheap enough, and no order within admission's queues reaches a new call.

**Fix.** A tagged connection that is far behind is read to its end (`internal/server/api/park.go`). For each group's reads, and its writes, new commands are executed as far as they can be answered in half a timeout.
The rest is parked as raw bytes, at about a third of a microsecond each. A call that is answered so soon is not sent again, so the load falls to what the clients want.
Parked commands are executed oldest first, in a window that opens only while calls are prompt and nothing new is parked. For two timeouts after an election, and when no input comes, it is large.
Nothing is refused that was not before, and a tagged connection never had an order. Ordinary connections are as before, and so are those that have sent `FAILFAST`, such as the Go client's.

**What was tried.** [W3](W3-a-resend-adds-to-the-backlog.md)'s shared answers did not help: they reach neither resends to the next node nor reads. These forms of parking were given up after one or two runs each, of which no report was kept:

| Form | Result |
|---|---|
| Begin only once the input has stood for two timeouts | The nodes held over a million calls by then, which took seconds to clear. |
| One window for a connection, given up when a group is silent for a timeout | Old writes kept new reads out, and the overload itself ended the parking. |
| No window for reads while they are refused | The reads starved the election. |
| Parked commands fill half of the window | They kept the processors full, and about 20% of new calls were prompt. |

**Measured.** In three runs of `storm` (`results/audit.md` at 69a0d942), with seeds chosen beforehand, 99, 100 and 61% of the calls needed no resend ten seconds after the failover. Before the fix none did. Three earlier runs had 99, 75 and 99%.

**The plan still does not pass.** In all six runs some verdicts at the failover were late: up to 468 ms on tagged connections, and 866 ms on ordinary ones.
Each node has half a core, and takes a burst that is meant for two. So the first round after the election has some 20,000 writes and takes 100 to 300 ms, and later ones about 100. An ordinary pipeline needs several ([P6](P6-a-verdict-waits-in-line.md)).
These were tried against that, and none was kept. The report (`results/audit/270a9f8-surges.txt` at 69a0d942) has each run.

| Trial | Slowest verdict of each run, tagged; ordinary | Besides |
|---|---|---|
| An overloaded queue always has only half of what it served in flight | 246, 402; 490, 671 ms | Small rounds cost capacity: once the storm did not end. |
| That, and a quarter of the burst | 221, 399, 331; 313, 526, 538 ms | Once the storm did not end. |
| Half in flight for two timeouts after an election only | 364, 485, 469; 639, 763, 747 ms | In the simulator, the brief's 20,000 writes were then late. |
| A parking connection is not read for two timeouts after an election | 330, 303, 410; 904, 950, 1,055 ms | Two runs had further elections. |
| That, and always half in flight | 226, 161, 248; 758, 500, 694 ms | It would hold up the connection's other groups. |
| Parking needs one of [W6](W6-large-replies-depose-a-leader.md)'s cores | 358, 483; 970, 955 ms | |
| That, and always half in flight | 282, 306; 477, 506 ms | Once the storm did not end. |

**What is left.**

- An ordinary connection must be answered in order. A transaction ends the parking, and `FAILFAST` prevents it.
- A group needs capacity to spare. Without it the parked commands stay, and after 150 timeouts or at 32 MiB they are all executed first. The storm then begins again.
- A storm of very many connections was not tried. Each may have 32 calls open for a group, and their sum can be too much.
- Verdicts at the failover itself are late, as above. The backlog is far beyond [F7](F7-writes-that-wait-for-admission.md)'s limit.

**Cost.** A parked command waits longer than it would have in order: up to 150 timeouts, and then its turn. A connection can hold 32 MiB more, within the hard limit.
For a group whose calls need over half a timeout, the window is too small for the first ten timeouts. A parked read is refused when its group has no leader, as it would have been.

**Tests.** TestANewWriteIsAnsweredBeforeTheBacklogOfItsConnection fails without the fix. The others in `park_test.go` guard tags, other groups, commands that must not pass, outages and distant groups.
TestANewWriteIsAnsweredBeforeTheBacklogAlsoAfterFailFast is expected to fail.
TestAHotGroupRecoversFromAFailoverWhileItsClientsResend was the plan as a test. It now has [a fixed capacity](../421-a-storm-at-a-fixed-capacity.md).

**Checked**, before the fix, by a model that did not write that last test: it failed for no other reason in nine runs on a busy machine, also on two cores and with a watchdog that killed nodes early. The storm showed in all five ordinary runs.

**Tested** by a model that did not write the fix: tagged connections kept up to 150,000 commands open at real nodes, with resends, cancels, transactions, and malformed and inline commands, through 38 faults, once under the race detector. A build that counts coverage showed that they parked. Each of 12 million replies belonged to its tag, none came twice, no read was stale, and nothing hung. A connection that flooded a waiting group for longer than the retention period, and then closed its half, got all 210,000 replies, and no `EXPIRED`. Recovery from a storm was not timed.
