"""Makes redis-py resend pipelines of a read and a write, and prints what each read gets. Argument: the port."""
import asyncio
import inspect
import sys

import redis
import redis.asyncio
from redis.backoff import NoBackoff

from verdict import once

PIPELINES = [
    ("GET price", "SET {s}1 ann"),
    ("GET {s}2", "SET {s}1 ann"),
    ("MGET {s}2 {s}3", "EVAL return(1) 1 {s}1"),
    ("GET price", "EVAL return(1) 0"),
    ("DBSIZE", "SET {s}1 ann"),
    ("GET price", "BLPOP jobs 0.001"),
]


async def resent(library, read, write):
    def lose_once(reply):
        r.set_response_callback("ECHO", lambda reply: reply)
        raise redis.ConnectionError("lost")

    r = once(library.Redis(host="127.0.0.1", port=int(sys.argv[1]), retry=library.retry.Retry(NoBackoff(), 1)))
    r.set_response_callback("ECHO", lose_once)
    p = r.pipeline(transaction=False).execute_command(*read.split()).execute_command(*write.split()).echo("end")
    replies = p.execute(raise_on_error=False)
    replies = await replies if inspect.isawaitable(replies) else replies
    assert not isinstance(replies[1], Exception), replies
    return str(replies[0]).split()[0]


for library in redis, redis.asyncio:
    print(*(asyncio.run(resent(library, *each)) for each in PIPELINES))
