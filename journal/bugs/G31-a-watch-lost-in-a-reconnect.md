# G31. With the guide's settings, a lost connection between `WATCH` and `EXEC` sold a seat twice

**How it showed.** Ann watched a free seat through ioredis, and Bob took it. Ann's node was restarted, and ioredis reconnected without an error. Her transaction then committed, and both were told that the seat was theirs.

**Who found it.** A testing model, on real processes. The test then showed the same in node-redis.

**Cause.** A watch belongs to its connection, as in Redis. The guide's settings left reconnecting on, and it warned only against sending a transaction again.

**Fix.** The guide turns reconnecting off in both libraries, and says why. The node is unchanged: it cannot tell such a connection from one that never watched.

**Cost.** The program must open a new connection after an error, as the guide's pool already does.

**Test.** TestTheGuidesSettingsLoseNoWatchUnnoticed reads the settings from the guide, and fails with the old ones. What the guide says of redis-py and go-redis here was not tested, nor was rueidis.

**Tested** by a model that did not write the fix: with the guide's new settings, the first script leaves the seat with Bob, three times of three. The same restart was tried with `pipeline` in redis-py 4.3.4, `Watch` in go-redis and a dedicated connection in rueidis. Each gave an error, and the seat stayed Bob's.
