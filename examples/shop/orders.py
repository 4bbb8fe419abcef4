"""A buyer's orders: holding tickets, paying for them and giving them back. Each step is safe to repeat, at any gateway."""

import hashlib
import json
import time
from contextlib import suppress
from dataclasses import asdict, dataclass
from typing import Any

from show import FLOOR, FLOOR_PRICE, LIMIT, SECTIONS
from verdict import Committed, Outcome, Refused, Unavailable, Verdict

# Two clicks on one form share their hold on the buyer's allowance. So they are counted, and only the last to fail may end it.
CLICK = "redis.call('INCR', KEYS[1]) return redis.call('PEXPIRE', KEYS[1], ARGV[1])"
GIVE_UP = "if redis.call('GET', KEYS[1]) and redis.call('DECR', KEYS[1]) == 0 then return redis.call('UNRESERVE', KEYS[2], ARGV[1]) end"


class Sorry(Exception):
    """Says why the buyer does not get what she asked for."""


@dataclass
class Order:
    cart: str
    seats: list[str]
    units: dict[str, int]
    price: int
    held_until: float


def has_won(outcome: Outcome) -> bool:
    """Raises if Verdict has said neither yes nor no. The buyer must not be told that a seat is taken then."""
    if not isinstance(outcome, Committed) or outcome.error:
        raise Unavailable(str(outcome))
    return outcome.won


def results_of(results: list[Any]) -> list[Any]:
    """Raises the first error of a batch."""
    for result in results:
        if isinstance(result, Exception):
            raise result
    return results


class Buyer:
    def __init__(self, v: Verdict, name: str) -> None:
        self.v, self.name = v, name
        self.id = hashlib.sha256(name.encode()).hexdigest()[:32]  # her own text is never part of a key
        self._allowance = f"{{gig:buyer:{self.id}}}"  # a pool, which enforces the limit
        self._orders = f"{self._allowance}:orders"

    def choose(self, form_id: str, wanted: dict[str, int], hold_ms: int) -> None:
        """Holds the best seats of each section, and standing tickets. If this gateway dies halfway, those holds expire."""
        cart, tickets = f"{self.id}-{form_id}", sum(wanted.values())
        if self.v.read("HEXISTS", self._orders, cart):  # she has sent this form before
            return
        order = Order(cart, [], {self._allowance: tickets}, 0, time.time() + hold_ms / 1000)
        clicks = f"{self._allowance}:clicks:{form_id}"
        has_won(self.v.write("EVAL", CLICK, 1, clicks, hold_ms))
        try:
            if not has_won(self.v.reserve(self._allowance, cart, tickets, hold_ms, limit=LIMIT)):
                raise Sorry(f"Each buyer may have {LIMIT} tickets.")
            self._hold(order, wanted, hold_ms)
        except (Sorry, Unavailable):
            self._release(cart, order.seats)  # standing tickets come last, so any such hold may be another click's
            self.v.write("EVAL", GIVE_UP, 2, clicks, self._allowance, cart)
            raise
        if not has_won(self.v.write("HSETNX", self._orders, cart, json.dumps(asdict(order)))):
            self._release(cart, order.seats)  # a second click has overtaken this one, and shares its units

    def _hold(self, order: Order, wanted: dict[str, int], hold_ms: int) -> None:
        for section in SECTIONS:
            if n := wanted[section.name]:
                best = self.v.hold_best(section.prefix, section.best_first, order.cart, n, hold_ms)
                if not (has_won(best) and isinstance(best, Committed)):
                    raise Sorry(f"No {n} seats side by side are free in the {section.name}.")
                order.seats += best.result
                order.price += n * section.price
        if n := wanted["standing"]:
            order.units[FLOOR] = n
            order.price += n * FLOOR_PRICE
            if not has_won(self.v.reserve(FLOOR, order.cart, n, hold_ms)):
                raise Sorry("Not enough standing tickets are left.")

    def _release(self, cart: str, seats: list[str]) -> None:
        batch = self.v.batch()
        for seat in seats:
            batch.release(seat, cart)
        batch.run()  # what fails here expires

    def pay(self, cart: str, card: str) -> None:
        """Sells the cart. The worker takes the money, so nothing is lost if this gateway dies."""
        order = self._order(cart)
        data = json.dumps({"buyer": self.name, "price": order.price, "card": card})
        with suppress(Refused):  # the cart has begun earlier, with another card, and that stands
            if self.v.confirm_cart(cart, order.seats, order.units, data=data) == "pending":
                raise Unavailable("the cart is pending")

    def drop(self, cart: str) -> None:
        """A cart that lacks one hold is void, and frees the others. One that she has paid for meanwhile has no hold to end."""
        has_won(self.v.unreserve(self._allowance, self._order(cart).cart))  # it loses if she has asked before
        self.pay(cart, card="")

    def refund(self, cart: str) -> None:
        if not self.v.cart_data(self._order(cart).cart):  # or the refund would wait for her payment
            raise Sorry("That order has not been paid.")
        if self.v.refund_cart(cart) == "pending":
            raise Unavailable("the refund is pending")

    def orders(self) -> list[tuple[Order, str]]:
        """Returns each order, the newest first, and its state: held, expired, or that of its cart."""
        orders = [Order(**json.loads(text)) for text in self.v.read("HVALS", self._orders)]
        orders.sort(key=lambda order: -order.held_until)
        batch = self.v.batch()
        for order in orders:
            batch.read("CART", "WAIT", order.cart, 0)
            batch.cart_data(order.cart)
        found = results_of(batch.run())
        return [(order, _state(order, state, data)) for order, state, data in zip(orders, found[::2], found[1::2])]

    def _order(self, cart: str) -> Order:
        text = self.v.read("HGET", self._orders, cart)
        if text is None:
            raise Sorry("You have no such order.")
        return Order(**json.loads(text))


def _state(order: Order, cart_state: str, data: str | None) -> str:
    if cart_state != "pending" or data:  # only a cart that has begun has data
        return cart_state
    return "held" if time.time() < order.held_until else "expired"
