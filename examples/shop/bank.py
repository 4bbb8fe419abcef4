"""Stands for a payment provider. As with a real one, a request that is repeated under its key, the cart, has no second effect."""

import sqlite3
from contextlib import closing
from typing import Any, NamedTuple

GOOD_CARD = "good"  # any other is declined


class Payment(NamedTuple):
    cart: str
    buyer: str
    price: int
    state: str  # charged, declined or refunded


class Bank:
    def __init__(self, path: str) -> None:
        self._path = path
        self._execute("CREATE TABLE IF NOT EXISTS payments (cart TEXT PRIMARY KEY, buyer TEXT, price INTEGER, state TEXT)")

    def charge(self, cart: str, buyer: str, price: int, card: str) -> bool:
        """Returns False if the card is declined. If the refund has come first, nothing is charged."""
        accepted = card == GOOD_CARD
        self._execute("INSERT OR IGNORE INTO payments VALUES (?, ?, ?, ?)", cart, buyer, price, "charged" if accepted else "declined")
        return accepted

    def pay_back(self, cart: str, buyer: str, price: int) -> None:
        self._execute("""INSERT INTO payments VALUES (?, ?, ?, 'refunded')
                         ON CONFLICT (cart) DO UPDATE SET state = 'refunded' WHERE state = 'charged'""", cart, buyer, price)

    def payments(self) -> list[Payment]:
        return [Payment(*row) for row in self._execute("SELECT * FROM payments ORDER BY rowid DESC")]

    def state_of(self, cart: str) -> str | None:
        rows = self._execute("SELECT state FROM payments WHERE cart = ?", cart)
        return rows[0][0] if rows else None

    def _execute(self, statement: str, *values: str | int) -> list[Any]:
        with closing(sqlite3.connect(self._path, timeout=60, isolation_level=None)) as database:
            return database.execute(statement, values).fetchall()
