# How a proposal's fate is inferred after a term change

## The problem

Raft tells a proposer when its entry commits, and nothing otherwise. When a leader
dies, a pending write may be in nobody's log, in a log that will be overwritten, or
in one that the next leader will commit. etcd 3.7.4 waits 7.0 s (5.3 s with a 150 ms
election timeout) and says "timed out"; after a paused leader woke, 91 to 99.9% of such
writes turned out to be applied. We need a rule that says `not-applied`, is never wrong,
and always fires.

## The options

A throwaway program, written before this code, scored four rules on about 740,000
proposals in five-node groups under partitions and delay. It ran each with the library's
own forwarding, and with every attempt fenced to one term.

| Say `not-applied` when… | Library's forwarding: wrong / never answered | Fenced: wrong / never answered |
|---|---|---|
| a higher term is seen | 41,492 / 0 | 39,625 / 0 |
| the local entry is overwritten | 764 / 179,296 | 102 / 178,337 |
| another entry commits at its index | 0 / 179,498 | 0 / 178,478 |
| an entry of a higher term is applied | 808 / 0 | **0 / 0** |

- A higher term proves nothing: the new leader commits what it inherited.
- An overwritten entry can come back from another replica (figure 8 of the Raft paper).
  openraft had this bug (its issue 2095).
- Watching the index is right, and is what CCF and TiKV do. But it needs the index, and
  a quarter of the proposals never learned theirs or sat at one that nothing filled.
- The last rule is wrong with the library's forwarding, because a forward carries no
  term and can be appended by a later leader. CockroachDB closes the same hole with a
  lease index.

## The choice

Fence every attempt to one term. Terms never fall along a log, so a replica that has
applied an entry of a later term has applied everything that the earlier term will ever
commit. Each attempt of that term is then in the outcome table or dead. A new leader's
first, empty entry settles them all. The rule is `fate.Judge`, about ten lines.

The table is replicated state, as in RIFL and TigerBeetle, so a replica that skipped the
entries by snapshot knows as much as one that applied them.

## What followed from it (argued; the simulator checks each)

**One path for every origin.** The obvious design lets a follower watch its own log for its
forwards' outcomes, and needs a second mechanism for nodes with no replica, a third for a
replica that is rejoining or cannot hear the leader, and care when a snapshot skips entries.
Instead the origin (`fate.Tracker`) never looks at a replica. It sends messages, and gets
answers from the leader. The price is some twenty bytes back for each forwarded write.

**A leader never refuses a forward.** Forwards are resent when they seem lost, so a refusal
covers one copy, and an earlier copy may still be appended. The leader takes a forward or
ignores it. That leaves two sources of `not-applied`: the origin never sent the write
(`no-leader`, `overloaded`), or its term closed without it. Even a refused membership change
goes through the log, as a cancellation of its ID, so that it lands behind any open copy.

**Order by chaining, not by counting.** Numbering forwards 1, 2, 3 leaves a gap for ever when
a cut-off origin answers `unknown` and forgets one. Each forward instead names the latest
still-undecided proposal before it, and the leader takes it only if it has taken that one.

## What we guessed wrong

That positions would carry the design, as the customer's brief suggests. Leaders do track
proposals by term and index, and send receipts, but a receipt only saves resending the
bytes and feeds `verdict pending`. No verdict depends on one.
