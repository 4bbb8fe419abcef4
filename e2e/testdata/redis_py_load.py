"""Loads keys as e2e/million_test.go describes."""
import sys

import redis

url, ca, prefix, keys, size = *sys.argv[1:4], *map(int, sys.argv[4:6])
r = redis.Redis.from_url(url, **({"ssl_ca_certs": ca} if ca else {}))
for start in range(0, keys, size):
    p = r.pipeline(transaction=False)
    for i in range(start, start + size):
        p.execute_command("SET", f"{prefix}:{i}", i, "NX")
    assert p.execute() == [True] * size
