# G53. With the guide's settings, three libraries waited many seconds for a lost node

**How it showed.** A leader's machine lost power, so that its packets were dropped. The guide's loop then took 25 s in go-redis, and 5 to 6 s in rueidis, where one second an attempt is meant. No answer was wrong.

**Who found it.** A testing model, on real processes. The case of node-redis was found while mending that.

**Cause.** go-redis's `ReadTimeout` bounds neither its dialling nor its wait for the pool. rueidis became a cluster client, and sent each attempt to the old leader, whichever node it was given.
node-redis waits in `connect`: 5 s for a machine without power, and for a frozen node longer than the 9 s that were tried.

**Fix.** The guide gives go-redis one deadline for the whole attempt, keeps rueidis to one node, and puts node-redis's timeout around `connect` too.
To bound only go-redis's dialling was not enough: 200 callers at once then waited for up to 3.1 s.

**Cost.** rueidis no longer saves the hop to the leader.

**Tests.** TestWithTheGuidesSettingsOneDeadlineBoundsAnAttemptOfGoRedis and TestWithTheGuidesSettingsRueidisAsksTheNodeThatItWasGiven read the guide, and fail with the old one. No test holds the row of node-redis.
The first case was run again with 200 callers, once without power and once frozen: all had their verdicts within 1.1 s, in both libraries.
In the same runs one attempt of redis-py, ioredis and node-redis ended after a second, on an old connection and on a new one. TLS was not tried.

**Tested** by a model that did not write the fix: with the new settings, go-redis and rueidis had their verdicts within 1.1 s when the leader lost power, was frozen or was killed. Of 4,000 more attempts at a node that was frozen or without power for 20 s, none took over 1.01 s. node-redis and TLS were not tried.
