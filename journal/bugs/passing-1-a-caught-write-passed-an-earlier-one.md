# passing-1. After a failover, a caught write ran before earlier writes of its connection

**Found by** a model that checked a record against every promise. The fix of [history-9](history-9-verdicts-waited-behind-scripts.md) caused it, so d0d74786 does not have it.

**How it showed.** Eight connections pipelined a plain script with a reply of 60 KB and `REQ id INCR` in turn, on one counter each. In 5 of 30 failovers the results did not rise: a later command had run first. With `SET` and `DEL`, the earlier write would have undone the later.

**Cause.** Writes that wait for room for their replies keep their connection's order. When a backlog became due, its writes left that queue. The backlog had once been all that came before some time, and so the head of each connection.
But an election now also catches some of the writes that are still unread, and not those between them. They jumped the queue, and were forwarded if there was credit.

**Fix.** No write leaves that queue for the queue of proposals without the earlier ones of its connection. The other place that moved writes there, to give them up, has the same rule. The tester's script then had no write out of order in 45 failovers.

**Cost.** The caught writes now wait for those earlier ones, so more of the backlog is refused. In 15 failovers of that script on three busy cores, one run each, 64% of the writes were refused, against 50% just before the fix, and 18% before [scout-4](scout-4-a-long-script-passes-for-short.md)'s.

**Test.** TestACaughtWritePassesNoEarlierWriteOfItsSource. The simulator has no connections that hold unread writes, so no seed could have met this.
