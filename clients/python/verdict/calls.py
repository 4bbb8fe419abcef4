"""The calls, written once for the blocking client, the one for asyncio, and their batches."""

from __future__ import annotations

import re
import time
from collections.abc import Callable, Coroutine, Mapping, Sequence
from contextlib import suppress
from functools import wraps
from typing import TYPE_CHECKING, Any, Concatenate, Generic, ParamSpec, TypeVar, cast, overload

from .attempts import Attempts, Steps
from .model import ID, CartState, Change, Committed, NotApplied, Outcome, Page, Pool, Refused, Trimmed, Unavailable, Unknown, new_id
from .places import own_poll_ms
from .wire import Codec, Command, Word

if TYPE_CHECKING:
    from .async_client import AsyncVerdict
    from .client import Verdict

Seats = str | Sequence[str]
P = ParamSpec("P")
T = TypeVar("T")


class _Call(Generic[P, T]):
    """Tells type checkers what a call returns in each form."""

    if TYPE_CHECKING:
        @overload
        def __get__(self, client: Verdict, owner: type) -> Callable[P, T]: ...
        @overload
        def __get__(self, client: AsyncVerdict, owner: type) -> Callable[P, Coroutine[Any, Any, T]]: ...
        @overload
        def __get__(self, client: Calls, owner: type) -> Callable[P, None]: ...
        def __get__(self, client: Any, owner: type) -> Any: ...


def _call(steps: Callable[Concatenate[Calls, P], Steps[T]]) -> _Call[P, T]:
    """Has the object's `_run` carry out a method's steps. A batch does so later, so the method must copy its lists at once."""

    @wraps(steps)
    def call(self: Calls, *args: Any, **options: Any) -> Any:
        return self._run(steps(self, *args, **options))

    return cast("_Call[P, T]", call)


def _each(seats: Seats) -> Sequence[str]:
    return [seats] if isinstance(seats, (str, bytes)) else list(seats)


def _if_held(seats: Sequence[str], token: str, verb: str, *args: Word) -> Command:
    tests = [word for seat in seats for word in ("IF", seat, "EQ", token)]
    return ("TXN", *tests, "THEN", *(word for seat in seats for word in (verb, seat, *args)))


def _resendable(write: Command) -> Command:
    """Drops FAILFAST, with which a resend could be called not applied though an earlier attempt has committed."""
    option = write[0].upper() if write and isinstance(write[0], (str, bytes)) else None
    if option in ("SINCE", b"SINCE"):
        return (*write[:2], *_resendable(write[2:]))
    return _resendable(write[1:]) if option in ("FAILFAST", b"FAILFAST") else write


def _then(steps: Steps[Any], convert: Callable[[Any], T]) -> Steps[T]:
    return convert((yield from steps))


class Calls:
    """Each write takes an `id` from `new_id`, for callers that store it first."""

    def __init__(self, codec: Codec, timeout: float) -> None:
        self._codec, self._timeout = codec, timeout
        self._proxy = Attempts(codec, timeout)
        self._block_ms = own_poll_ms(timeout)

    def _run(self, steps: Steps[Any]) -> Any:
        raise NotImplementedError

    @_call
    def write(self, *command: Word, id: ID | None = None) -> Steps[Outcome]:
        """Makes any write, which takes effect at most once for its ID."""
        return self._proxy.write(_resendable(command), id)

    @_call
    def cancel(self, key: str, id: ID) -> Steps[Outcome]:
        """Makes the ID of a write to `key` void, unless that has committed."""
        return self._proxy.cancel(key, id)

    @_call
    def read(self, *command: Word) -> Steps[Any]:
        """Makes any read, and returns its reply."""
        return self._read(command)

    def _read(self, command: Command) -> Steps[Any]:
        return (yield from self._proxy.ask(("ONCE", new_id(), *command)))  # so that a write, given by mistake, is not repeated

    @_call
    def get(self, *keys: str) -> Steps[list[str | None]]:
        """Reads keys. Those of one tag are read at one instant."""
        return self._proxy.ask(("MGET", *keys))

    @_call
    def ttl_ms(self, key: str) -> Steps[int]:
        """Returns the time that a key has left: -1 if it does not expire, and -2 if it is absent."""
        return self._proxy.ask(("PTTL", key))

    # The calls on seats send the commands that docs/gateways.md names, so that any language can resume an ID.

    @_call
    def hold(self, seats: Seats, token: str, ttl_ms: int, *, id: ID | None = None) -> Steps[Outcome]:
        """Takes seats of one tag, if all are free."""
        return self._hold(_each(seats), token, ttl_ms, id)

    def _hold(self, seats: Sequence[str], token: str, ttl_ms: int, id: ID | None) -> Steps[Outcome]:
        pairs = [word for seat in seats for word in (seat, token)]
        for_any: Command = ("MSETEX", len(seats), *pairs, "NX", "PX", ttl_ms)
        return self._write_either(("SET", *for_any[2:]) if len(seats) == 1 else for_any, for_any, id)

    @_call
    def try_hold(self, seats: Seats, token: str, ttl_ms: int) -> Steps[Outcome]:
        """Is `hold` for a crowded show. It reads first, and if a seat is taken it is NotApplied, with the reason "taken".

        It takes no ID, since a write that is resumed could see its own hold. After Unknown, call `hold` with the outcome's ID.
        """
        return self._try_hold(_each(seats), token, ttl_ms)

    def _try_hold(self, seats: Sequence[str], token: str, ttl_ms: int) -> Steps[Outcome]:
        try:
            if (yield from self._proxy.ask(("EXISTS", *seats))):
                return NotApplied(new_id(), "taken")
        except Unavailable:
            return NotApplied(new_id(), "not-ready")
        return (yield from self._hold(seats, token, ttl_ms, None))

    @_call
    def hold_best(self, prefix: str, rows: Seats, token: str, seats: int, ttl_ms: int, *, id: ID | None = None) -> Steps[Outcome]:
        """Takes so many adjacent free seats, in the first of `rows` that has them. The result is their keys.

        The row "A:1-24" is the keys from prefix + "A:1" to prefix + "A:24". The prefix has a whole {tag}.
        """
        return self._proxy.write(("HOLDBEST", prefix, token, seats, "PX", ttl_ms, *_each(rows)), id)

    @_call
    def seat_map(self, prefix: str, rows: Seats) -> Steps[bytes]:
        """Returns a bit for each seat of those rows, the highest of each byte first. It is 1 if the seat is taken."""
        return _then(self._proxy.ask(("SEATMAP", prefix, *_each(rows))), self._codec.encode)

    @_call
    def seats_left(self, prefix: str, rows: Seats) -> Steps[int]:
        """Counts the free seats of those rows."""
        return self._proxy.ask(("SEATSLEFT", prefix, *_each(rows)))

    @_call
    def extend(self, seats: Seats, token: str, ttl_ms: int, *, id: ID | None = None) -> Steps[Outcome]:
        """Gives seats of one tag a new time to live, if `token` holds them all."""
        if ttl_ms <= 0:  # PEXPIRE would free them
            raise Refused("a time to live must be above 0")
        seats = _each(seats)
        return self._write_either(_if_held(seats, token, "PEXPIRE", ttl_ms), _if_held(seats, token, "SET", token, "PX", ttl_ms), id)

    @_call
    def confirm(self, seats: Seats, token: str, sold: str, *, id: ID | None = None) -> Steps[Outcome]:
        """Gives seats of one tag the value `sold` for good, if `token` holds them all."""
        for_any = _if_held(seats := _each(seats), token, "SET", sold)
        return self._write_either(("SET", *seats, sold, "IFEQ", token) if len(seats) == 1 else for_any, for_any, id)

    @_call
    def release(self, seats: Seats, token: str, *, id: ID | None = None) -> Steps[Outcome]:
        """Frees seats of one tag, if `token` holds them all."""
        for_any = _if_held(seats := _each(seats), token, "DEL")
        return self._write_either(("DELIFEQ", *seats, token) if len(seats) == 1 else for_any, for_any, id)

    def _write_either(self, command: Command, earlier: Command, id: ID | None) -> Steps[Outcome]:
        """`earlier` is what release 0.1.0 sent. After IDREUSED, the ID has its outcome, so that cannot be executed."""
        try:
            outcome = yield from self._proxy.write(command, id)
            if not (isinstance(outcome, Unknown) and outcome.reason.startswith("IDREUSED")):
                return outcome
        except Refused as e:
            if not str(e).startswith("IDREUSED"):
                raise
        return (yield from self._proxy.write(earlier, id))

    @_call
    def set_pool_limit(self, pool: str, limit: int, *, id: ID | None = None) -> Steps[Outcome]:
        """Creates a pool, or changes its limit."""
        return self._proxy.write(("POOLLIMIT", pool, limit), id)

    @_call
    def reserve(self, pool: str, token: str, units: int, ttl_ms: int, *, limit: int | None = None, id: ID | None = None) -> Steps[Outcome]:
        """Makes, resizes or extends a hold on a pool. With `limit`, it creates a pool that is absent."""
        create: list[Word] = [] if limit is None else ["LIMIT", limit]
        return self._proxy.write(("RESERVE", pool, token, units, "PX", ttl_ms, *create), id)

    @_call
    def claim(self, pool: str, token: str, *, id: ID | None = None) -> Steps[Outcome]:
        """Sells the units that `token` holds. The result is their number."""
        return self._proxy.write(("CLAIM", pool, token), id)

    @_call
    def unreserve(self, pool: str, token: str, *, id: ID | None = None) -> Steps[Outcome]:
        """Returns the units that `token` holds. The result is their number."""
        return self._proxy.write(("UNRESERVE", pool, token), id)

    @_call
    def refund(self, pool: str, units: int, *, id: ID | None = None) -> Steps[Outcome]:
        """Takes back sold units. The result is how many."""
        return self._proxy.write(("REFUND", pool, units), id)

    @_call
    def pool(self, pool: str) -> Steps[Pool | None]:
        return _then(self._proxy.ask(("POOL", pool)), lambda reply: Pool(*reply) if reply else None)

    @_call
    def listing(self, prefix: str) -> Steps[Page]:
        """Returns the keys that begin with `prefix`, which has a whole {tag}. With the changes after its cursor, they give a true map."""
        return self._listing(prefix)

    def _listing(self, prefix: str) -> Steps[Page]:
        pattern = re.sub(r"[\\*?[]", r"\\\g<0>", prefix) + "*"
        position, cursor, rows = yield from self._proxy.ask(("SCANV", 0, "MATCH", pattern))
        while position != "0":
            position, _, more = yield from self._proxy.ask(("SCANV", position, "MATCH", pattern))
            rows += more
        return Page([Change("set", *row[:3]) for row in rows], cursor)

    @_call
    def changes(self, prefix: str, cursor: str) -> Steps[Page]:
        """Returns the next changes to those keys, in order. It waits up to a second for one."""
        return self._changes(prefix, cursor)

    def _changes(self, prefix: str, cursor: str) -> Steps[Page]:
        cursor, rows = yield from self._proxy.ask(("CHANGES", prefix, cursor, "BLOCK", self._block_ms))
        return Page([Change(*row) for row in rows if row[1].startswith(prefix)], cursor)

    @_call
    def confirm_cart(self, cart: str, seats: Seats = (), units: Mapping[str, int] | None = None, *, data: str = "") -> Steps[CartState]:
        """Sells seats and pools' units of any tags, all or none. `cart` is the token of their holds, and serves one purchase.

        Any gateway may repeat the call at any time, and should after "pending". `data` is the seller's own, of up to 16 KiB.
        """
        items: list[tuple[str, Word]] = [(seat, "seat") for seat in _each(seats)]
        items += (units or {}).items()
        return self._begin_cart("CONFIRM", cart, "DATA", data, *(word for item in items for word in item))

    @_call
    def refund_cart(self, cart: str) -> Steps[CartState]:
        """Frees all the seats and units of a sold cart, once. Repeat the call after "pending". A void cart stays void."""
        return self._begin_cart("REFUND", cart)

    @_call
    def wait_cart(self, cart: str) -> Steps[CartState]:
        """Waits for a cart's result, for up to the timeout. It changes nothing."""
        return self._await_cart(cart, None)

    @_call
    def cart_data(self, cart: str) -> Steps[str | None]:
        """Returns the data with which a cart was confirmed."""
        return self._proxy.ask(("CART", "DATA", cart))

    def _begin_cart(self, verb: str, cart: str, *words: Word) -> Steps[CartState]:
        deadline = self._proxy.deadline()
        outcome = yield from self._proxy.write(("CART", verb, cart, *words), None)
        if isinstance(outcome, Committed) and outcome.error and outcome.error.startswith("BADCART"):
            raise Refused(outcome.error)
        if isinstance(outcome, Committed) and not outcome.error:
            with suppress(Refused):  # which would say that the call changed nothing
                return (yield from self._await_cart(cart, deadline))
        return "pending"

    def _await_cart(self, cart: str, deadline: float | None) -> Steps[CartState]:
        deadline = deadline or self._proxy.deadline()
        try:
            while True:
                state: CartState = yield from self._proxy.ask(("CART", "WAIT", cart, self._block_ms), deadline)
                if state != "pending" or time.monotonic() >= deadline:
                    return state
        except (Unavailable, Refused) as e:
            if isinstance(e, Refused) and not str(e).startswith("TORN"):
                raise
        return "pending"


class Follower:
    """Keeps a map of the keys that have a prefix."""

    def __init__(self, calls: Calls, prefix: str) -> None:
        self._calls, self._prefix = calls, prefix
        self._cursor: str | None = None
        self._values: dict[str, str | None] = {}
        self._listed: dict[str, int] = {}

    def update(self) -> Steps[Mapping[str, str | None]]:
        """Returns the map once it has been listed or has changed. It waits out any outage."""
        while True:
            try:
                if self._cursor is None:
                    changes, self._cursor = yield from self._calls._listing(self._prefix)
                    self._values = {change.key: change.value for change in changes}
                    self._listed = {change.key: change.version for change in changes}
                    return self._values
                changes, self._cursor = yield from self._calls._changes(self._prefix, self._cursor)
            except (Trimmed, Unavailable):
                self._cursor = None
                continue
            for change in changes:
                if change.version < self._listed.get(change.key, 0):  # the listing's later pages are newer than its cursor
                    continue
                if change.kind == "set":
                    self._values[change.key] = change.value
                else:
                    self._values.pop(change.key, None)
            if changes:
                return self._values
