"""Makes the calls that e2e/adapters_test.go describes. Arguments: port, adapted or bare, sync or asyncio."""
import asyncio
import inspect
import sys

import redis
import redis.asyncio
import redis.asyncio.retry
from redis.backoff import NoBackoff

from verdict import once

port, adapted, library = int(sys.argv[1]), sys.argv[2] == "adapted", redis if sys.argv[3] == "sync" else redis.asyncio
resending = {"retry": library.retry.Retry(NoBackoff(), 3), "retry_on_error": [redis.ConnectionError]}  # as from version 6 on
r = library.Redis(host="127.0.0.1", port=port, **(resending if redis.VERSION[0] < 6 else {}))
if adapted:
    once(once(r))
increment = r.register_script("return redis.call('INCR', KEYS[1])")


async def do(call):
    return await call if inspect.isawaitable(call) else call


async def watched(key, meddle=False):
    while True:  # as in redis-py's transaction()
        p = r.pipeline()
        try:
            await do(p.watch(key))
            if meddle:
                meddle = not await do(r.incr(key))
            p.multi()
            return (await do(p.incr(key).execute()))[0]
        except redis.WatchError:
            continue


async def first(pipeline):
    return (await do(pipeline.execute()))[0]


async def scripted(key):
    p = r.pipeline()
    await do(increment([key], client=p))
    return await first(p)


async def main():
    assert await do(r.ping())
    assert await do(r.set(b"\xff", b"\r\n\x00")) is True
    assert await do(r.execute_command(b"GET", b"\xff")) == b"\r\n\x00"
    assert await do(r.set(b"\xff", "other", nx=True)) is None
    assert await watched("contended", meddle=True) == 2
    assert await do(increment(["unloaded"])) == 1
    try:
        once(object.__new__(redis.RedisCluster))
        sys.exit("a cluster client was taken")
    except TypeError:
        pass
    for kind, call in {
        "script": lambda key: increment([key]),
        "single": r.incr,
        "pipeline": lambda key: first(r.pipeline(transaction=False).incr(key).get(key)),
        "transaction": lambda key: first(r.pipeline().incr(key).get(key)),
        "watched": watched,
        "scripted": scripted,
    }.items():
        try:
            print(kind, await do(call("lose:" + kind)))
        except redis.ConnectionError:
            print(kind, "lost")
        except redis.ResponseError as e:
            print(kind, e)


asyncio.run(main())
