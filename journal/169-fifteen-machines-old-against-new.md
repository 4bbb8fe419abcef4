# 169. Fifteen machines, old against new

**The question.** The last two sales on fifteen machines refused 5%, on bad hosts, and no older build ran beside them ([136](136-the-sale-on-fifteen-machines.md)). Suspicion, credit and the backup have since changed.
On the same hosts and in turn, is today's build better or worse than 69a0d942? Does the whole sale hold, and its backup end? Does capacity grow from 5 servers to 15, and to 45?
One machine has no links, and five replicas of 20 GB do not fit in it.

The servers had 8 cores, and the fifteen generators 4. [The results](../results/machines.md) have every run.

- **No regression was found in the sale.** In three pairs of short runs, 69a0d942 refused 543,428, 835,716 and 389,961, and the new build 673,881, 491,109 and 102,258. One old history had two late verdicts; no new one had any.
  The new build was worse in two things. It once refused 17,330 with no fault, probably because it spread reads to a starved follower, which 12acad6f mends. And fewer of its pending holds committed: 9,293 to 17,159, against 13,524 to 17,797.
- **Most of those refusals came while a zone was silent.** One set of five had three survivors, so each had to take every write, and one of them lost 50 to 58% of its time. The survivors also sent their readers back to the leader, which 669bdcf0 mends. That was not run on machines.
- **The whole sale** refused 1,486 of 1,056 million operations, all within two seconds. A leader's host had begun to take 57 to 62% of its time, and it was deposed only after more than three seconds. No fault refused any.
  The crash and the silent zone settled in 283 and 281 ms. In the short runs, jitter made such an election take 76 to 114 ms, and the hottest leader then sent near what its link carries.
- **Growth from 5 to 15 was 89 and 92% of linear.** We had guessed that the earlier 58% came from the code. But 69a0d942 reached 94% on these hosts, so it came mostly from the hosts.
- **Forty-five were not run.** The time went to a further rehearsal of the fleet ([168](168-rehearsing-the-fleet.md)).

## The backup

A busy node gives about 48 MB a second, and groups were copied one after another. The file must have them in order, and a node holds one export at a time.

| Option | |
|---|---|
| Interleave the groups in the file | A new format. Not built. |
| Make a later copy wait once it has some megabytes | It gains only those megabytes. Not built. |
| Four copies, each from another follower into a spool, written in order | **Chosen.** A spool is an unnamed file beside the backup, or memory for a pipe. It also replaces the taking back of a failed copy. |

The sale's backup ended in 161 s. The one before, on other hosts, had copied 48 of 64 groups in 418 s. The sale's write p99 was 79 ms meanwhile, and 75 before. A salvage still copies one group at a time.

`TestABackupFollowsAGroupThatHasMoved` now keeps its fake cluster's state in an atomic, since copies run at once. It asserts the same.
