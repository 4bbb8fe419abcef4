# What the last fresh seeds found

The 100,000 seeds from 2,000,000 up ran on 85e34205, and six failed. None shows a lost write, or a write that was told the opposite of its fate. Three pass at a0c540e5, and three still fail. No check or existing test was changed.

**Seed 2017587, `spin`: mended.** `sendAhead`, which is new since 72943cd1, tried on each turn to send entries to a learner that was fetching.
They were withheld, which tells Raft that the member is unreachable, and so sets `mayBeReady`. The leader kept a core busy until its first commit, or until the learner answered an append.
It now skips such a member. A story shows it, and fails without the change.

**Seed 2030372, `liveness`: a group of three elected nobody for the 10 s allowed. Mended.** A voter on an old copy of its disk caught up just after its leader had resigned, and a second voter had restarted. So the election needed a recount of all three.
The first voter's doubt had lost `Blank` and kept `OldCopy`, but arrives at its peers without `OldCopy`. `receiveRecount` compares the doubt that comes back with the one in memory, so that voter never reaffirms, in any term.
`OldCopy` is now cleared together with `Blank`, which a unit test holds. Peers see the same bytes as before.
Seed 2091846 also left three voters in doubt, one of them an old copy, and passes since these two fixes.

**Seed 2020498, `liveness`: a needless `cancelled`. Open.** A paused machine woke after it had been replaced, so two clocks answered for one node.
The leader moved its clock of leases on by 465 ms, which is about the difference between their starts. An idle origin still had a reading from before, so its next write's deadline had passed on arrival.
That errs on the safe side, and the origin read the clock again at once. Unlike seed 1004238 in [180](180-fresh-seeds.md), the reading was timely.

**Seed 2038620, `stopwatch-late`: keys would expire 0.9 s later than they should. Open.** Three leaders in turn died before they stamped an entry.
One voter had witnessed 1.15 s since the last stamp, entry 271, but came to name its reading by entry 272, which has none. `lastStamped` gives the log's base once the stamp is trimmed; the trace does not show the trim itself.
The winner named 271, and a report that names another entry is ignored. So it counted 228 ms. Nothing expires early by this.

**Seed 2093463, `not-applied`: a reused ID got `no-room`, where `IDREUSED` was due. Open.** Outcomes were short of room. A `DEL` passed the threshold, as releases do, and committed in term 4.
The client then sent a `SET` under the same ID to the leader of term 3, which did not yet know that it was deposed. That found no outcome for the ID, and refused the `SET` by the threshold.
The answer is true of the `SET`, which never takes effect. A resend of the `DEL` could not get it: a write's priority never rises, so what an older state refuses, every later one refuses too.
A new leader is already kept from this answer. For a deposed one, each such refusal would need a round to confirm the leadership. That was too large a change to make untested, for a mistake of the caller's.
