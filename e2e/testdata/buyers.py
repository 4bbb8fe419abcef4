"""Callers that check every reply, with redis-py's default settings.

For TestStockClientsBehindAProxyNoticeNoFault.
"""

import itertools
import os
import sys
import threading
import time
import traceback

import redis

host, port, callers = sys.argv[1:]
client = redis.Redis(host, int(port))
rounds = [0] * int(callers)
slowest = [0.0] * int(callers)


def buy(i: int) -> None:
    def expect(want: object, *command: str) -> None:
        began = time.monotonic()
        got = client.execute_command(*command)
        assert got == want, f"{command}: got {got}, want {want}"
        slowest[i] = max(slowest[i], time.monotonic() - began)

    for n in itertools.count(1):
        seat = f"py{i}:{n}"
        expect(n, "INCR", f"py{i}")
        expect(True, "SET", seat, "ann", "NX")
        expect(b"ann", "GET", seat)
        expect(1, "DEL", seat)
        rounds[i] = n


def fail(args: threading.ExceptHookArgs) -> None:
    traceback.print_exception(args.exc_value)
    os._exit(1)


threading.excepthook = fail
for caller in range(len(rounds)):
    threading.Thread(target=buy, args=(caller,), daemon=True).start()
for _ in sys.stdin:
    print(min(rounds), round(1000 * max(slowest)), flush=True)
