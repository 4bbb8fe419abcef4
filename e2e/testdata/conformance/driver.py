"""Makes the calls that e2e/driver_test.go describes."""

import sys
import threading

from verdict import Committed, NotApplied, Refused, Unknown, Verdict, new_id

v = Verdict(sys.argv[1], timeout=int(sys.argv[2]) / 1000)
shown = "none"


def follow(prefix):
    global shown
    for values in v.follow(prefix):
        shown = " ".join(f"{key}={value}" for key, value in sorted(values.items()))


def cart(name, *items):
    units = {pool: int(n) for pool, n in (item.split("=") for item in items if "=" in item)}
    return v.confirm_cart(name, [item for item in items if "=" not in item], units)


def call(words):
    match words:
        case ["id"]:
            return new_id()
        case ["hold", id, token, ms, *seats]:
            return v.hold(seats, token, int(ms), id=id)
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
        case ["incr", id, key]:
            return v.write("INCRBY", key, 1, id=id)
        case ["cancel", id, key]:
            return v.cancel(key, id)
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
