"""Loses a watch's connection in each way in which redis-py reconnects without a word. Arguments: port, sync or asyncio."""
import asyncio
import inspect
import socket
import sys

import redis
import redis.asyncio
import redis.asyncio.retry
from redis.backoff import NoBackoff

from verdict import once

port, library = int(sys.argv[1]), redis if sys.argv[2] == "sync" else redis.asyncio
other = redis.Redis(host="127.0.0.1", port=port)


async def do(call):
    return await call if inspect.isawaitable(call) else call


async def health_check(p):
    c = p.connection
    (c._sock if library is redis else c._writer.get_extra_info("socket")).shutdown(socket.SHUT_RDWR)
    c.next_health_check = -1


async def interrupted_read(p):
    if library is redis:
        return p.connection.disconnect()  # as it does when a signal's handler raises
    read = asyncio.ensure_future(p.xread({"{s}:stream": "$"}, block=0))
    await asyncio.sleep(0.01)
    read.cancel()
    await asyncio.wait([read])


async def main():
    r = once(library.Redis(host="127.0.0.1", port=port, health_check_interval=60, retry=library.retry.Retry(NoBackoff(), 3)))
    script = r.register_script("return redis.call('SET', KEYS[1], 'ann')")
    for lose in health_check, interrupted_read:
        for then in "execute", "read", "watch", "script":
            p = r.pipeline()
            await do(p.watch("{s}:seat"))
            other.set("{s}:seat", "sold:bob")
            await lose(p)
            try:
                if then == "read":
                    await do(p.get("{s}:other"))
                elif then == "watch":
                    await do(p.watch("{s}:other"))
                p.multi()
                if then == "script":
                    await do(script(["{s}:seat"], client=p))
                await do(p.set("{s}:seat", "ann").execute())
            except redis.WatchError:
                pass
            except redis.ResponseError as e:  # the EXEC may have been sent
                assert lose is health_check and str(e).startswith("UNKNOWN"), e
            assert other.get("{s}:seat") == b"sold:bob", (lose.__name__, then)

            await do(p.watch("{s}:seat"))  # the next try succeeds
            p.multi()
            assert await do(p.delete("{s}:seat").execute()) == [1]
    for name in "MULTI", "watch":
        try:
            await do(r.execute_command(name))
            sys.exit(f"a client has sent {name}")
        except redis.DataError:
            pass
    print("ok")


asyncio.run(main())
