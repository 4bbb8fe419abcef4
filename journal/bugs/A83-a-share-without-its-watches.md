# A83. A connection's share of memory did not include its watches

**How it showed.** At the hard limit, a connection that watched 100 keys and left small reads unread held up to 42.6 KiB, where 41 are documented. By reading, it could also be closed as over its share.

**Who found it.** A testing model, on real processes, while trying to break [A70](A70-a-small-watch-was-refused.md)'s fix.

**Cause.** That fix let a small transaction hold 6,400 bytes more without asking for room, besides the room of the connection's small commands.

**Fix.** Those bytes come out of that room. A `WATCH` waits for them as any small command does, and later commands have that much less. A command that is alone still has all of it, so none is refused.
The first change only raised the documented bound to 48 KiB, and with it what older tests allow. That was a weaker promise, and was undone.

**Cost.** At the hard limit, a connection with many watches has fewer small commands under way at once.

**Tests.** Without the fix, TestASmallWatchAndUnreadRepliesFitInAConnectionsShare failed in 10 runs of 30, and TestUnreadRepliesAndASmallWatchFitInAConnectionsShare in 4. With it, each passed 100 of 100.
A70's test now has longer keys, so that its largest `WATCH` is nearly 4 KiB.

**Tested** by a model that did not write the fix: on real processes, a connection with 100 watches and unread replies held at most 37.6 KiB in 6 mixes with 772 MiB held, and 40.6 in 64 with 743. A70's first case passes. The bound of 57 KiB was not measured.
With 772 MiB held, none of 17,000 small watched transactions was refused or waited for a second, on plain and tagged connections, some with a group that waited. By reading, the changed test is stricter, and the older ones are as strict again as before the first change.
**The second case of [W4](W4-a-waiting-group-filled-a-connection.md) now comes sooner.** If a tagged connection holds 12 KB for one waiting group and 4 KB for another, a `WATCH` of 99 keys for a sound group is held up, and so is a transaction with 50. Before, that took four and three waiting groups.
