"""A gateway that sells a show to made-up buyers until it is killed. Run several, and kill any. See ../README.md.

Each cart has two pairs of seats and two standing tickets, and counts towards its buyer's limit.
The gateway keeps no state: holds expire, and the cluster finishes any cart that has begun.
"""

import os
import random
import sys
import threading
import time

from verdict import Verdict, new_id

SECTIONS, SEATS, STANDING, BUYERS, LIMIT, HOLD_MS = 120, 500, 100_000, 5000, 12, 3000
FLOOR = "{gig:floor}"


def hold_pair(v: Verdict, section: int, cart: str) -> list[str]:
    """Holds two adjacent seats, or none. A hold whose outcome is unknown is left to expire."""
    for first in random.sample(range(0, SEATS, 2), 10):
        pair = [f"{{gig:{section}}}:{seat}" for seat in (first, first + 1)]
        if v.hold(pair, cart, HOLD_MS).won:
            return pair
    return []


def buy(v: Verdict) -> None:
    cart, allowance = new_id(), f"{{gig:buyer{random.randrange(BUYERS)}}}"
    if not v.reserve(allowance, cart, 6, HOLD_MS, limit=LIMIT).won or not v.reserve(FLOOR, cart, 2, HOLD_MS).won:
        return
    units = {allowance: 6, FLOOR: 2}
    pairs = [hold_pair(v, section, cart) for section in random.sample(range(SECTIONS), 2)]
    if not all(pairs):
        return
    if random.random() < 0.2:  # she asks for more time
        for pair in pairs:
            v.extend(pair, cart, HOLD_MS)
        for pool, n in units.items():
            v.reserve(pool, cart, n, HOLD_MS)
    time.sleep(random.uniform(0, 0.3))  # her payment is authorized
    if random.random() < 0.2:  # she has left
        return
    state = v.confirm_cart(cart, pairs[0] + pairs[1], units)
    if state == "sold" and random.random() < 0.2:  # her payment could not be captured
        os.write(sys.stdout.fileno(), f"refunding {cart}\n".encode())
        state = v.refund_cart(cart)
    os.write(sys.stdout.fileno(), f"{state} {cart}\n".encode())  # one write, so that threads' lines do not mix


def serve(v: Verdict) -> None:
    while True:
        buy(v)


def main() -> None:
    v = Verdict(sys.argv[1])
    v.set_pool_limit(FLOOR, STANDING)
    for _ in range(15):
        threading.Thread(target=serve, args=(v,), daemon=True).start()
    serve(v)


if __name__ == "__main__":
    main()
