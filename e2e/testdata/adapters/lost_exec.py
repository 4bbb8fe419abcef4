"""Loses the reply to a watched transaction, and prints the error. Arguments: port, library, key."""
import asyncio
import importlib
import inspect
import sys

import redis

from verdict import once

port, library, key = int(sys.argv[1]), importlib.import_module(sys.argv[2]), sys.argv[3]


async def do(call):
    return await call if inspect.isawaitable(call) else call


def lose_exec(connection):
    def checked(reply):
        if reply == [1]:
            raise redis.ConnectionError("lost")
        return reply

    async def awaited(**options):
        return checked(await read(**options))

    read = connection.read_response
    connection.read_response = (lambda **options: checked(read(**options))) if library is redis else awaited


async def main():
    p = once(library.Redis(host="127.0.0.1", port=port)).pipeline()
    await do(p.watch(key))
    p.multi()
    lose_exec(p.connection)
    try:
        await do(p.incr(key).execute())
    except redis.ResponseError as e:
        print(e)


asyncio.run(main())
