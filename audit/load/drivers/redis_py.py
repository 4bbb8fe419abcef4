"""Drives redis-py behind its adapter, as libraries.go describes. It runs in clients/python."""
import json
import sys
from typing import Any

import redis

from verdict import once

r = once(redis.Redis(host="127.0.0.1", port=int(sys.argv[1]), decode_responses=True))
r.response_callbacks.clear()  # the judge wants the replies as they were sent


def describe(error: Exception) -> dict[str, str]:
    if not isinstance(error, redis.ResponseError):
        return {"lost": str(error)}
    text = str(error).rpartition("caused error: ")[2]
    stripped = "EXECABORT " if isinstance(error, redis.exceptions.ExecAbortError) else "" if text.split()[0].isupper() else "ERR "
    return {"error": stripped + text}


def send(commands: list[list[str]], multi: bool) -> list[Any]:
    try:
        if len(commands) == 1 and not multi:
            return [r.execute_command(*commands[0])]
        p = r.pipeline(transaction=multi)
        for words in commands:
            p.execute_command(*words)
        values = p.execute(raise_on_error=False)
        return [values] if multi else values
    except redis.RedisError as e:
        return [e] * (1 if multi else len(commands))


for line in sys.stdin:
    print(json.dumps(send(*json.loads(line)), default=describe), flush=True)
