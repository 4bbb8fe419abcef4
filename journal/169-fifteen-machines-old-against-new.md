# 169. Fifteen machines, old against new

**The question.** The last two sales on fifteen machines refused 5%, on bad hosts, and no older build ran beside them ([136](136-the-sale-on-fifteen-machines.md)). Suspicion, credit and the backup have since changed.
On the same hosts and in turn, is today's build better or worse than 69a0d942? Does the whole sale hold, and its backup end? Does capacity grow from 5 servers to 15, and to 45?
One machine has no links, and five replicas of 20 GB do not fit in it.
