"""Request IDs, and what the client's calls return and raise."""

import os
import time
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple


ID = str | tuple[str, int]  # a request ID, perhaps with the `since` of its first Unknown


def new_id() -> str:
    """Returns a request ID, which is a UUIDv7. Settle its write within the retention period, five minutes by default."""
    now, noise = f"{time.time_ns() // 1_000_000:012x}", os.urandom(9).hex()
    return f"{now[:8]}-{now[8:]}-7{noise[:3]}-8{noise[3:6]}-{noise[6:]}"


@dataclass(frozen=True)
class Position:
    """A write's place in its group's log."""

    group: int
    term: int
    index: int
    offset: int


@dataclass(frozen=True)
class _Outcome:
    id: str

    def __bool__(self) -> bool:
        raise TypeError("an outcome is neither true nor false: match on its type, or test its `won`")


@dataclass(frozen=True)
class Committed(_Outcome):
    """The write is durable, and `result` is its reply. If that is an error, it is in `error`, and nothing changed.

    `won` is the server's word that the write's conditions held. A script has won unless it returned null or 0, whatever it wrote.
    """

    position: Position
    result: Any
    error: str | None
    won: bool


@dataclass(frozen=True)
class NotApplied(_Outcome):
    """No attempt so far has taken effect, or ever will."""

    reason: str
    won: Literal[False] = False


@dataclass(frozen=True)
class Unknown(_Outcome):
    """The write may have taken effect, or may yet. Send it again with this ID, or cancel it.

    If `reason` begins with EXPIRED, it is too late for either: read the key.
    Give the ID as the pair (id, since). It then gets EXPIRED if a restore may have lost the write, whatever any clock said.
    """

    reason: str
    won: None = None
    since: int = 0  # a term of the write's group, from before its first attempt


Outcome = Committed | NotApplied | Unknown
CartState = Literal["sold", "void", "refunded", "pending"]


class Pool(NamedTuple):
    limit: int
    sold: int
    held: int


class Change(NamedTuple):
    kind: Literal["set", "del", "expired"]
    key: str
    value: str | None  # None for a pool, and for a key that has gone
    version: int


class Page(NamedTuple):
    changes: list[Change]
    cursor: str  # from which `Verdict.changes` goes on


class Refused(Exception):
    """The command is wrong or not allowed. This call changed nothing."""


class Trimmed(Refused):
    """The changes after a cursor are no longer kept. List the keys again."""


class Unavailable(Exception):
    """A read got no answer in time."""
