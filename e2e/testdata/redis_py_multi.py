"""Runs transactions through redis-py, for TestTransactionsOfStockClients."""

import sys

import redis

host, port, _, prefix, request_id = sys.argv[1:]
stock = "{%s}:stock" % prefix
r = redis.Redis(host=host, port=int(port))
other = redis.Redis(host=host, port=int(port))

# The default pipeline is a transaction.
r.set(stock, 5)
assert r.pipeline().decr(stock).get(stock).execute() == [4, b"4"]
assert r.pipeline().get(stock).exists(stock).execute() == [b"4", 1]

# One that is refused has no effect, so it is safe to try again.
for refused in (("NOSUCH", stock), ("SET", "{elsewhere}", 1), ("SET", stock, 1, "IFDEQ", 0)):
    try:
        r.pipeline().decr(stock).execute_command(*refused).execute()
        raise AssertionError("%s was accepted" % (refused,))
    except redis.ResponseError:
        assert r.get(stock) == b"4"

# transaction() calls the function again when another client gets in between.
seen = []


def take_one(pipe):
    seen.append(int(pipe.get(stock)))
    if len(seen) == 1:
        other.set(stock, 10)
    pipe.multi()
    pipe.set(stock, seen[-1] - 1)


assert r.transaction(take_one, stock) == [True]
assert seen == [4, 10] and r.get(stock) == b"9"

# With a request ID, a transaction is safe to send again.
verdicts = []
for client in (r, other):
    pipe = client.pipeline(transaction=False)
    pipe.execute_command("MULTI")
    pipe.execute_command("DECRBY", stock, 2)
    pipe.execute_command("REQ", request_id, "EXEC")
    pipe.response_callbacks = {}
    verdicts.append(pipe.execute()[-1])
assert verdicts[0] == verdicts[1] and verdicts[0][0] == b"committed" and verdicts[0][5] == [7]
print("ok")
