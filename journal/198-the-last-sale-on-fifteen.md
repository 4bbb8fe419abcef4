# 198. The last sale on fifteen machines

**The question.** Credit, a new leader's first round, the log's length and the loops have all changed since [the last whole sale](169-fifteen-machines-old-against-new.md). Does the final code hold it, through its faults?
And what do five of those machines serve of `flash-sale` at a p99 of 50 ms, in turn with d6876b1? One machine has no links, and five replicas of 20 GB do not fit in it.

The sale ran once, at 85e34205. [The results](../results/machines.md) have it, and the runs on five. No answer was wrong, and the history passed. **But 1.1% were refused,** where the sale before had 1,486.

## A weak machine led the hottest group for five minutes

| Seconds | Its host took, % | It sent, MB a second | Refused in the whole sale |
|---|--:|--:|--:|
| 0 to 60 | 28 | 100 | 7.2M |
| 60 to 180, with the backup | 19 | 114 | 4.6M |
| 180 to 300 | 11 | 143 | about 0 |

In the first half minute, clients logged rounds of 200 to 375 ms for that group, and mostly the longest span, 200 ms. So the node saw no queue of its own, and we take it that the requests waited in its tunnel.
It was not replaced until it was made to crash. Two of its four peers were about as weak, and one of those already led next to nothing. The other two lost under 10%.
**Left open:** nothing moves a hot group off a leader whose clients' rounds are long, if that leader's own queue is short.

## The hosts or the code?

The floor's p99 was 178 ms, against 51 in the sale before, and the narrowest link carried 58 MB a second, against 194. Two older builds refused 5% on links like that ([169](169-fifteen-machines-old-against-new.md#the-whole-sale-on-15-servers)).
We then ran that rate on 3M keys for 12 s, in turn, on the same hosts:

| | 85e34205 | 72943cd1 |
|---|---|---|
| Refused | 0; 0; 0 | 0; 0; 786,603 |
| p99, ms | 232; 77; 73 | 84; 91; never |

That shows no regression. But each run places its leaders anew, and none had 50M keys, so it does not rule one out. We did not run the whole sale again on other hosts.

## Five servers

Before today's changes, and on better hosts, closed loops of `flash-sale` served 2.04, 1.59 and 1.79M a second at 72943cd1, with a p99 of 45, 94 and 66 ms. d6876b1 served 0.71, 0.57 and 1.11M, with 270, 473 and 33 ms.
The busiest leader's link is the limit: at 1.6M it sends about what a link carries, so 3.5M cannot be had on these machines.

These runs cost 63 core-hours. No test changed.
