# 419. One log gives one state

**Problem.** `Members.Range` charged for each batch that it fetched, and a batch ends at a leaf of the order tree. A tree that was loaded from a snapshot has other leaves, and the leader's overlay has other batches again.
That charge decided where a sequence ends, whether a script passes its limit, and the seed of `math.random`. Models that tested the data types showed 120 of 10,000 acknowledged seats free at every node after a restart ([types-1](bugs/types-1-replicas-charged-a-range-differently.md)).
Nothing noticed, since replicas compared only their logs.

**The rule.** What an entry does depends only on the entry and on the replicated state. From level 12 a range is charged for each member that it yields, and a script's seed has its number in its transaction, not the steps before it.

## Entries of level 11

Such an entry can be *ambiguous*: the leader that answered the clients had leaves that no one can know now. Each option was tried on folders that b01ab46a wrote with 10,000 sales between scans, killed, and opened by this release.

| What a replay does | Seats lost | |
|---|--:|---|
| Its own leaves, as b01ab46a | 102 to 130 | Measured by the model that found the bug. |
| The least charge, as at level 12 | not run | I first chose this, believing that a skipped part is sent again under its ID. It gets a new one. So about a fifth of such writes would run twice, also where the old charge was right. |
| As far as the last decided part, and one read more if its own leaves stop short of that | 8 | The log shows what the leader foresaw: parts are decided up to the read that did not fit its forecast, and whole after it. |
| …and always one read more | 12, 12, 10 | A wrong guess: I took the forecast's margin for less than one read. It is up to 43 bytes a read, and an entry has over 200. |
| **…and as far as that margin allows** | 0 in 11 runs | Chosen. A few writes of each sequence may run twice. A twelfth run did not come up, and its logs were not kept. |

**A guess is not good enough for an upgrade.** A model that tested this change showed both of its failures. With four clients or with scripts, sequences have no decided part to go by, and about 1% of such writes were still lost.
And a write that ran twice left a set's count wrong, where b01ab46a had replayed rightly, since it had loaded no rows. My upgrade step, to replace a node whose log warned, was only a warning. So:

- A state that has loaded no rows does just what b01ab46a did.
- **A starting node whose replay was ambiguous asks the others.** If the group has a leader and a healthy majority without it, it sets its replica aside like one that cannot be read, and fetches their state. That state was never replayed, or has come from one that was not, unless [a second fault has made some node guess](bugs/up11-3-right-replicas-copied-a-guess.md). Both of the model's scripts then lose nothing.
- Only a group that is down as a whole, or has one replica, is left with the guess. So is an archive.

A script that is logged whole has nearly always succeeded in the forecast, since an error is short enough to be decided. So at level 11 limits go by the least charge. A draw's seed goes by the replica's own leaves, which is the best guess that there is.

A write that runs twice, or another draw, can make a later decided `DEL` meet no key. b01ab46a stops there, at every replica. A replica that has met an ambiguous entry now passes over such an effect, which is the way back for those groups.
The price is that one replica which differs is no longer stopped by such a `DEL`, until level 12. It has named its group in the log, and that guard only ever fired by chance. An archive's replay is not so lenient: it fails, and names its last sound cut.

**A new leader at level 11 logs nothing ambiguous.** The meter also keeps the most that any old replica can be charged. A sequence is cut where that might end it. A write that is ambiguous is logged decided if it is short enough, and is otherwise refused with an error that names `finalize`.
An overlay that only estimates cannot tell, so such writes wait until it follows again. My first version missed a write during which the overlay gives up, as at a watch. The new test found that in 4 of 24 seeds.

## Noticing a difference

| Option | |
|---|---|
| A hash of the whole state, kept up with each change | It must be the same whether or not expired keys have been reclaimed, and costs each write two hashes of its value. Not built. |
| The version counter | Two draws can take one version each (twins-3). |
| **A running hash of what replicas work out for themselves** | Chosen. A decided write adds only its ID, since the log says the rest. A whole write adds its effects and reply. The version counter is mixed in. |

- **Replicas.** Each entry has 16 more bytes: the leader's applied index, and its digest there. A follower that had another saves its state at once, and is set aside. So does one whose start finds that in its own log, which is what tells of a loss at all nodes.
- **Who stops.** The follower, also if it is the leader that is wrong. A vote would keep a group up when one leader is wrong, but in types-1 the wrong replicas can be the majority. A refusal is better than that.
- **The forecast.** While a whole write or a sequence's read is unapplied, each decided write has five more bytes: the digest that it expects. At another it is cancelled, and the leader builds its overlay again. The sale has no such writes. A premise on every write would be simpler, and add about 5% to the log.
- **What remains.** A replica that differs answers until the next entry says so: a round trip under load, and a second when idle. Meanwhile it may cancel writes whose premise holds elsewhere.

**Replicas that differ already** have equal digests at `finalize`, unless their version counters differ. Seeding the digest with the whole state would stall every node for seconds at 50 million keys, and come after the restarts that destroy the right copy.
So `verdict upgrade compare` reads all replicas at a backup's cut, which nodes of b01ab46a already keep. `finalize` does so too, and refuses if they differ. At first that was only a step of the changelog.

## What it costs the sale

`results/current/measure.py ./verdict holds peak` on a quiet machine of 32 cores, with the commits before and after in turn. The difference is within the noise, which is about 5%, so a cost of 2% is neither shown nor ruled out.

| Thousands a second | Before | After |
|---|---|---|
| `peak` | 2,899; 3,292; 3,200; 3,354; 3,526 | 3,392; 3,157; 3,307; 3,580; 3,625 |
| `holds`, of one show | 226, 345, 328, 322, 379 | 317, 330, 324, 326, 344 |

## Why no check saw it

The simulator's scans never took a second step, and the test of saved collections only dumped what it had loaded. Now scans have pages, and in the runs with collections two more replicas apply the log, of which one keeps loading snapshots.
That check first compared the transcripts of resent sequences too, which no snapshot holds, and so failed 4 of 300 seeds wrongly.
With the bug planted, 5 of 150 seeds catch it. TestOneLogGivesOneState does the like with large sets, long sequences, `MULTI`, `WATCH` and scripts, at both levels.
