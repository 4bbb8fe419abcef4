"""The client's calls."""

import re
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any

from .connection import Connections, Word
from .model import CartState, Change, Committed, NotApplied, Outcome, Page, Pool, Refused, Trimmed, Unavailable, Unknown, new_id

Seats = str | Sequence[str]


def _each(seats: Seats) -> Sequence[str]:
    return [seats] if isinstance(seats, (str, bytes)) else list(seats)


def _if_held(seats: Sequence[str], token: str, verb: str, *args: Word) -> list[Word]:
    tests = [word for seat in seats for word in ("IF", seat, "EQ", token)]
    return ["TXN", *tests, "THEN", *(word for seat in seats for word in (verb, seat, *args))]


def _resendable(write: Sequence[Word]) -> Sequence[Word]:
    """Drops FAILFAST, with which a resend could be called not applied though an earlier attempt has committed."""
    option = write[0].upper() if write and isinstance(write[0], (str, bytes)) else None
    if option in ("SINCE", b"SINCE"):
        return [*write[:2], *_resendable(write[2:])]
    return _resendable(write[1:]) if option in ("FAILFAST", b"FAILFAST") else write


class Verdict:
    """A client of `verdict proxy`, which all threads of a process may share.

    `url` begins with redis://, rediss:// or unix://, and `options` go to redis-py. A command is tried for `timeout` seconds,
    and its last attempt may take as long again. Each write takes an `id` from `new_id`, for callers that store it first.
    """

    def __init__(self, url: str = "redis://127.0.0.1:6379", *, timeout: float = 5, **options: Any) -> None:
        self._proxy = Connections(url, timeout, options)
        self._block_ms = max(1, min(1000, int(timeout * 500)))

    def close(self) -> None:
        """Closes the idle connections. Calls go on to their outcomes, and then close theirs."""
        self._proxy.close()

    def write(self, *command: Word, id: str | None = None) -> Outcome:
        """Makes any write, which takes effect at most once for its ID."""
        deadline = self._proxy.deadline()
        while True:
            used = id or new_id()
            outcome = self._proxy.settle(used, "REQ", used, *_resendable(command), deadline=deadline, fresh=not id)
            # A write that waits too long is cancelled. An ID that nobody has stored can be replaced.
            if id or not (isinstance(outcome, NotApplied) and outcome.reason == "cancelled") or time.monotonic() >= deadline:
                return outcome

    def cancel(self, key: str, id: str) -> Outcome:
        """Makes the ID of a write to `key` void, unless that has committed."""
        return self._proxy.settle(id, "CANCEL", key, id)

    def get(self, *keys: str) -> list[str | None]:
        """Reads keys. Those of one tag are read at one instant."""
        return self._proxy.ask("MGET", *keys)

    def ttl_ms(self, key: str) -> int:
        """Returns the time that a key has left: -1 if it does not expire, and -2 if it is absent."""
        return self._proxy.ask("PTTL", key)

    # The calls on seats send the commands that docs/gateways.md names, so that any language can resume an ID.

    def hold(self, seats: Seats, token: str, ttl_ms: int, *, id: str | None = None) -> Outcome:
        """Takes seats of one tag, if all are free."""
        pairs = [word for seat in _each(seats) for word in (seat, token)]
        for_any: list[Word] = ["MSETEX", len(pairs) // 2, *pairs, "NX", "PX", ttl_ms]
        return self._call(["SET", *for_any[2:]] if len(pairs) == 2 else for_any, for_any, id)

    def try_hold(self, seats: Seats, token: str, ttl_ms: int) -> Outcome:
        """Is `hold` for a crowded show. It reads first, and if a seat is taken it is NotApplied, with the reason "taken".

        It takes no ID, since a write that is resumed could see its own hold. After Unknown, call `hold` with the outcome's ID.
        """
        try:
            if self._proxy.ask("EXISTS", *(seats := _each(seats))):
                return NotApplied(new_id(), "taken")
        except Unavailable:
            return NotApplied(new_id(), "not-ready")
        return self.hold(seats, token, ttl_ms)

    def hold_best(self, prefix: str, rows: Seats, token: str, seats: int, ttl_ms: int, *, id: str | None = None) -> Outcome:
        """Takes so many adjacent free seats, in the first of `rows` that has them. The result is their keys.

        The row "A:1-24" is the keys from prefix + "A:1" to prefix + "A:24". The prefix has a whole {tag}.
        """
        return self.write("HOLDBEST", prefix, token, seats, "PX", ttl_ms, *_each(rows), id=id)

    def seat_map(self, prefix: str, rows: Seats) -> bytes:
        """Returns a bit for each seat of those rows, the highest of each byte first. It is 1 if the seat is taken."""
        return self._proxy.encode(self._proxy.ask("SEATMAP", prefix, *_each(rows)))

    def seats_left(self, prefix: str, rows: Seats) -> int:
        """Counts the free seats of those rows."""
        return self._proxy.ask("SEATSLEFT", prefix, *_each(rows))

    def extend(self, seats: Seats, token: str, ttl_ms: int, *, id: str | None = None) -> Outcome:
        """Gives seats of one tag a new time to live, if `token` holds them all."""
        if ttl_ms <= 0:  # PEXPIRE would free them
            raise Refused("a time to live must be above 0")
        seats = _each(seats)
        return self._call(_if_held(seats, token, "PEXPIRE", ttl_ms), _if_held(seats, token, "SET", token, "PX", ttl_ms), id)

    def confirm(self, seats: Seats, token: str, sold: str, *, id: str | None = None) -> Outcome:
        """Gives seats of one tag the value `sold` for good, if `token` holds them all."""
        for_any = _if_held(seats := _each(seats), token, "SET", sold)
        return self._call(["SET", *seats, sold, "IFEQ", token] if len(seats) == 1 else for_any, for_any, id)

    def release(self, seats: Seats, token: str, *, id: str | None = None) -> Outcome:
        """Frees seats of one tag, if `token` holds them all."""
        for_any = _if_held(seats := _each(seats), token, "DEL")
        return self._call(["DELIFEQ", *seats, token] if len(seats) == 1 else for_any, for_any, id)

    def _call(self, command: list[Word], earlier: list[Word], id: str | None) -> Outcome:
        """`earlier` is what release 0.1.0 sent. After IDREUSED, the ID has its outcome, so that cannot be executed."""
        try:
            outcome = self.write(*command, id=id)
            if not (isinstance(outcome, Unknown) and outcome.reason.startswith("IDREUSED")):
                return outcome
        except Refused as e:
            if not str(e).startswith("IDREUSED"):
                raise
        return self.write(*earlier, id=id)

    def set_pool_limit(self, pool: str, limit: int, *, id: str | None = None) -> Outcome:
        """Creates a pool, or changes its limit."""
        return self.write("POOLLIMIT", pool, limit, id=id)

    def reserve(self, pool: str, token: str, units: int, ttl_ms: int, *, limit: int | None = None, id: str | None = None) -> Outcome:
        """Makes, resizes or extends a hold on a pool. With `limit`, it creates a pool that is absent."""
        create: list[Word] = [] if limit is None else ["LIMIT", limit]
        return self.write("RESERVE", pool, token, units, "PX", ttl_ms, *create, id=id)

    def claim(self, pool: str, token: str, *, id: str | None = None) -> Outcome:
        """Sells the units that `token` holds. The result is their number."""
        return self.write("CLAIM", pool, token, id=id)

    def unreserve(self, pool: str, token: str, *, id: str | None = None) -> Outcome:
        """Returns the units that `token` holds. The result is their number."""
        return self.write("UNRESERVE", pool, token, id=id)

    def refund(self, pool: str, units: int, *, id: str | None = None) -> Outcome:
        """Takes back sold units. The result is how many."""
        return self.write("REFUND", pool, units, id=id)

    def pool(self, pool: str) -> Pool | None:
        reply = self._proxy.ask("POOL", pool)
        return Pool(*reply) if reply else None

    def listing(self, prefix: str) -> Page:
        """Returns the keys that begin with `prefix`, which has a whole {tag}. With the changes after its cursor, they give a true map."""
        pattern = re.sub(r"[\\*?[]", r"\\\g<0>", prefix) + "*"
        position, cursor, rows = self._proxy.ask("SCANV", 0, "MATCH", pattern)
        while position != "0":
            position, _, more = self._proxy.ask("SCANV", position, "MATCH", pattern)
            rows += more
        return Page([Change("set", *row[:3]) for row in rows], cursor)

    def changes(self, prefix: str, cursor: str) -> Page:
        """Returns the next changes to those keys, in order. It waits up to a second for one."""
        cursor, rows = self._proxy.ask("CHANGES", prefix, cursor, "BLOCK", self._block_ms)
        return Page([Change(*row) for row in rows if row[1].startswith(prefix)], cursor)

    def follow(self, prefix: str) -> Iterator[Mapping[str, str | None]]:
        """Yields a map of those keys, at once and whenever it has updated it. It waits out any outage."""
        while True:
            with suppress(Trimmed, Unavailable):
                changes, cursor = self.listing(prefix)
                values = {change.key: change.value for change in changes}
                listed = {change.key: change.version for change in changes}
                yield values
                while True:
                    changes, cursor = self.changes(prefix, cursor)
                    for change in changes:
                        if change.version < listed.get(change.key, 0):  # the listing's later pages are newer than its cursor
                            continue
                        if change.kind == "set":
                            values[change.key] = change.value
                        else:
                            values.pop(change.key, None)
                    if changes:
                        yield values

    def confirm_cart(self, cart: str, seats: Seats = (), units: Mapping[str, int] | None = None, *, data: str = "") -> CartState:
        """Sells seats and pools' units of any tags, all or none. `cart` is the token of their holds, and serves one purchase.

        Any gateway may repeat the call at any time, and should after "pending". `data` is the seller's own, of up to 16 KiB.
        """
        items: list[tuple[str, Word]] = [(seat, "seat") for seat in _each(seats)]
        items += (units or {}).items()
        return self._begin_cart("CONFIRM", cart, "DATA", data, *(word for item in items for word in item))

    def refund_cart(self, cart: str) -> CartState:
        """Frees all the seats and units of a sold cart, once. Repeat the call after "pending". A void cart stays void."""
        return self._begin_cart("REFUND", cart)

    def wait_cart(self, cart: str) -> CartState:
        """Waits for a cart's result, for up to the timeout. It changes nothing."""
        return self._await_cart(cart, self._proxy.deadline())

    def cart_data(self, cart: str) -> str | None:
        """Returns the data with which a cart was confirmed."""
        return self._proxy.ask("CART", "DATA", cart)

    def finish_carts(self) -> dict[str, CartState]:
        """Deprecated, and does nothing: the cluster finishes carts."""
        return {}

    def _begin_cart(self, verb: str, cart: str, *words: Word) -> CartState:
        deadline = self._proxy.deadline()
        outcome = self.write("CART", verb, cart, *words)
        if isinstance(outcome, Committed) and outcome.error and outcome.error.startswith("BADCART"):
            raise Refused(outcome.error)
        if isinstance(outcome, Committed) and not outcome.error:
            with suppress(Refused):  # which would say that the call changed nothing
                return self._await_cart(cart, deadline)
        return "pending"

    def _await_cart(self, cart: str, deadline: float) -> CartState:
        with suppress(Unavailable):
            while True:
                state: CartState = self._proxy.ask("CART", "WAIT", cart, self._block_ms, deadline=deadline)
                if state != "pending" or time.monotonic() >= deadline:
                    return state
        return "pending"
