# G26. The callbacks of a group that serves could fill the client's memory with writes for one that does not

**How it showed.** A model that did not write the fix of G10 found it while trying to break that. A gateway read from one group. Each callback started a write `WithID` in another, which was stalled, and resumed it whenever it was `Unknown`. With a `MaxPending` of 100 and a `Timeout` of 300 ms, 14,000 writes were pending after one second, and 44,000 after four.

**Cause.** Since G10 what a callback starts is always taken, and only the full group itself slowed its callers down. The `Timeout` is no bound for a write that is resumed.

**Fix.** The client counts the resumed writes, `Cancel` and `Fate` of all groups. Beyond twice `MaxPending` for each group, every group refuses fresh requests, and every caller that can wait does. The same gateway stayed below 500 writes.

**Cost.** A stalled group that has been given all the groups' room holds up the others, until it serves or its writes end. With the defaults and 64 groups, that takes 8.4 million pending writes. Each event that changes the count adds to one shared number. Speed was not measured.

Callbacks that multiply by themselves still have no bound: one that starts a long list of writes `WithID`, or a chain in which each starts two. They have no caller to slow down. To refuse them is G10, and to make them wait stops the replies that would make room.

**Tests.** TestCallbacksOfAGroupThatServesCannotFillOneThatDoesNot. Also, once, 130 goroutines fed four groups through elections at a `MaxPending` of 1 and of 3, under the race detector, with callbacks that started up to four more writes. With a `Timeout` of an hour nobody was left waiting, and the counters matched the outcomes.

**Tested** by a model that did not write the fix: on real nodes, the callbacks of a serving group started writes in one without a majority, and resumed them for 3 s. With room for 1,600, at most 1,696 were pending in six runs. Each committed once when the group returned.
