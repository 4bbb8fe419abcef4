"""Makes the calls that e2e/driver_test.go describes, in the form that its first argument names."""

import asyncio
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

from verdict import AsyncVerdict, Committed, NotApplied, Refused, Unknown, Verdict, new_id


class Blocking(Verdict):
    def holds(self, token, seats):
        with ThreadPoolExecutor(8) as threads:
            return list(threads.map(lambda seat: self.hold(seat, token, 600_000), seats))


class Batched:
    """Makes each call as a batch."""

    def __init__(self, *args, **options):
        self.client = Verdict(*args, **options)
        self.follow = self.client.follow

    def __getattr__(self, name):
        def call(*args, **options):
            batch = self.client.batch()
            getattr(batch, name)(*args, **options)
            [result] = batch.run()
            if isinstance(result, Exception):
                raise result
            return result

        return call

    def holds(self, token, seats):
        batch = self.client.batch()
        for seat in seats:
            batch.hold(seat, token, 600_000)
        return batch.run()


class Awaited:
    """Makes each call in an event loop."""

    def __init__(self, *args, **options):
        self.client, self.loop = AsyncVerdict(*args, **options), asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def wait(self, awaitable):
        async def task():
            return await awaitable

        return asyncio.run_coroutine_threadsafe(task(), self.loop).result()

    def __getattr__(self, name):
        return lambda *args, **options: self.wait(getattr(self.client, name)(*args, **options))

    def follow(self, prefix):
        maps = self.client.follow(prefix)
        while True:
            yield self.wait(anext(maps))

    def holds(self, token, seats):
        batch = self.client.batch()
        for seat in seats:
            batch.hold(seat, token, 600_000)
        return self.wait(batch.run())


v = {"blocking": Blocking, "batch": Batched, "asyncio": Awaited}[sys.argv[1]](sys.argv[2], timeout=int(sys.argv[3]) / 1000)
shown = "none"


def follow(prefix):
    global shown
    for values in v.follow(prefix):
        shown = " ".join(f"{key}={value}" for key, value in sorted(values.items()))


def cart(name, *items):
    units = {pool: int(n) for pool, n in (item.split("=") for item in items if "=" in item)}
    return v.confirm_cart(name, [item for item in items if "=" not in item], units)


def stored(word):
    id, _, since = (word or "").partition("/")
    return (id, int(since)) if since else word


def call(words):
    match words:
        case ["id"]:
            return new_id()
        case ["hold", id, token, ms, *seats]:
            return v.hold(seats, token, int(ms), id=id)
        case ["holds", token, *seats]:
            return "".join(describe(outcome)[0] for outcome in v.holds(token, seats))
        case ["get", *keys]:
            return " ".join(value or "null" for value in v.get(*keys))
        case ["ttl", key]:
            return v.ttl_ms(key)
        case ["read", *command]:
            return v.read(*command)
        case ["order", name, data, *seats]:
            return v.confirm_cart(name, seats, data=data)
        case ["data", name]:
            return v.cart_data(name)
        case ["wait", name]:
            return v.wait_cart(name)
        case ["try", token, ms, *seats]:
            return v.try_hold(seats, token, int(ms))
        case ["best", id, token, n, ms, prefix, *rows]:
            o = v.hold_best(prefix, rows, token, int(n), int(ms), id=id)
            return " ".join(o.result) if o.won else o
        case ["bits", prefix, *rows]:
            return v.seat_map(prefix, rows).hex()
        case ["left", prefix, *rows]:
            return v.seats_left(prefix, rows)
        case ["extend", id, token, ms, seat]:
            return v.extend(seat, token, int(ms), id=id)
        case ["confirm", id, token, sold, seat]:
            return v.confirm(seat, token, sold, id=id)
        case ["release", id, token, seat]:
            return v.release(seat, token, id=id)
        case ["limit", id, pool, n]:
            return v.set_pool_limit(pool, int(n), id=id)
        case ["reserve", id, pool, token, n, ms, limit]:
            return v.reserve(pool, token, int(n), int(ms), limit=int(limit), id=id)
        case ["claim", id, pool, token]:
            return v.claim(pool, token, id=id)
        case ["unreserve", id, pool, token]:
            return v.unreserve(pool, token, id=id)
        case ["refund", id, pool, n]:
            return v.refund(pool, int(n), id=id)
        case ["write", id, *command]:
            return v.write(*command, id=id)
        case ["wins", id, *command]:
            return str(v.write(*command, id=id).won).lower()
        case ["incr", id, key]:
            return v.write("INCRBY", key, 1, id=stored(id))
        case ["cancel", id, key]:
            return v.cancel(key, stored(id))
        case ["pool", pool]:
            return "{0.limit} {0.sold} {0.held}".format(v.pool(pool))
        case ["cart", *rest]:
            return cart(*rest)
        case ["fail", key, code]:
            return v.write("EVAL", "return {err=ARGV[1] .. ' to row B'}", 1, key, code).error
        case ["refund-cart", name]:
            return v.refund_cart(name)
        case ["follow", prefix]:
            threading.Thread(target=follow, args=(prefix,), daemon=True).start()
        case ["map"]:
            return shown
    return "ok"


def describe(answer):
    if isinstance(answer, Committed):
        return "failed" if answer.error else f"won {1 if answer.result == 'OK' else answer.result}" if answer.won else "lost"
    if isinstance(answer, NotApplied):
        return f"not-applied {answer.reason}"
    return f"unknown {answer.id}" if isinstance(answer, Unknown) else answer


for line in sys.stdin:
    try:
        print(describe(call([None if word == "-" else word for word in line.split()])), flush=True)
    except Refused:
        print("refused", flush=True)
