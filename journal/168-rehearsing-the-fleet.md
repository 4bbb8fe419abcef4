# 168. Rehearsing the fleet

**The question.** The plan `fleet` is to run once, on 320 servers, and has run only on 20 local processes. Does its hottest group, 406,000 operations a second on five machines of its own, hold over real links
with its share of 30,000 connections: 512 at its leader, or 96 at each replica if reads are spread? Do its three kinds of fault strike, and how many cores do cold servers and generators need?
One machine cannot say: its packets cost a tenth as much, and it has no links. Forty servers with eight groups are the least on which eight leaders can fail, and on which nodes use hubs.

**A second question, for twenty servers and four groups.** Past the retention, the hottest group holds 20 million outcomes. Do its snapshots stall it, and do its restarts and its move still fit the plan's times over these links?

**A third, for the same twenty.** Does a failover refuse less once followers keep their reads from the leader? Does a client that spreads reads by itself hold the hottest group?
And with 320 processes on those machines, what does a generator cost, and how long do founding and 64 moves take? Three local cores cannot run so many.

**A fourth, for twenty servers and 48 generators.** The last rehearsal had twice the median of the one before. Was that the hosts or the code? And does less room for a backlog keep its verdicts in time?
