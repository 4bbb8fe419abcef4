"""Uses redis-py's Lock and a script in a pipeline, for TestLockAndRateLimitLibraries."""
import logging
import sys

import redis

logging.disable()  # a cluster client logs each NOSCRIPT from which it recovers
host, port, mode, name = sys.argv[1:5]
client = (redis.RedisCluster if mode == "cluster" else redis.Redis)(host=host, port=int(port))

ours, theirs = client.lock(name, timeout=60), client.lock(name)
assert ours.acquire()
assert not theirs.acquire(blocking=False)
assert ours.extend(600) and client.ttl(name) > 600
assert ours.reacquire() and client.ttl(name) <= 60
ours.release()
assert theirs.acquire(blocking=False) and theirs.owned() and not ours.owned()
theirs.release()
assert not client.exists(name)

if mode == "plain":
    count = client.register_script("return redis.call('incrby', KEYS[1], ARGV[1])")
    pipeline = client.pipeline()
    for n in (1, 2):
        count(keys=[name], args=[n], client=pipeline)
    assert pipeline.execute() == [1, 3]
print("ok")
