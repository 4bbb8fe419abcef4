"""Holds seats through redis-py, for TestStockClients."""

import sys

import redis

host, port, mode, prefix, request_id = sys.argv[1:]
connect = redis.RedisCluster if mode == "cluster" else redis.Redis
client = connect(host=host, port=int(port), decode_responses=True, client_name="gateway")

keys = [f"{prefix}:{{{i}}}" for i in range(20)]
for key in keys:
    pipe = client.pipeline(transaction=False)
    pipe.set(key, "ann", nx=True, px=600_000).set(key, "bob", nx=True, px=600_000).get(key)
    replies = pipe.execute()
    assert replies == [True, None, "ann"], replies

verdict = client.execute_command("REQ", request_id, "SET", keys[0], "sold", "IFEQ", "ann")
assert verdict[0] == "committed" and verdict[5] == "OK", verdict
assert client.mget(keys[0], keys[0] + "x") == ["sold", None]
assert set(client.scan_iter(match=prefix + ":*")) == set(keys)
print("ok")
