# 198. The last sale on fifteen machines

**The question.** Credit, a new leader's first round, the log's length and the loops have all changed since [the last whole sale](169-fifteen-machines-old-against-new.md). Does the final code hold it, through its faults?
And what do five of those machines serve of `flash-sale` at a p99 of 50 ms, in turn with d6876b1? One machine has no links, and five replicas of 20 GB do not fit in it.
