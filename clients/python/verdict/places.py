"""Chooses a command's connection. Replies come in order, so a command that waits holds up all behind it.

Each group therefore has a connection.
"""

import json
from binascii import crc_hqx

from .wire import Codec, Command, Word

_SLOTS = 16384
MAY_BLOCK = {"CHANGES", "XREAD", "XREADGROUP", "BLPOP", "BRPOP", "BLMPOP", "BLMOVE", "BRPOPLPUSH", "BZPOPMIN", "BZPOPMAX", "BZMPOP"}
_KEY_AT = dict.fromkeys("TXN MSETEX XGROUP BITOP LMPOP ZMPOP".split(), 2) | dict.fromkeys("EVAL EVALSHA SCANV BLMPOP BZMPOP".split(), 3)
_LONGEST_WAIT = 5  # seconds for which the server lets a write with an ID block
_LONGEST_POLL_MS = 60_000  # for which it lets CHANGES and CART WAIT block
_FOREVER = 1 << 21  # seconds
_CART_LISTS = 16  # the tags of the carts' records

TOPOLOGY = b"*1\r\n$8\r\nTOPOLOGY\r\n"


def count_groups(topology: str) -> int:
    return len(json.loads(topology)["groups"])


def place_of(command: Command, wait: float, groups: int, codec: Codec) -> int | None:
    """Returns the number of the connection that a command shares, or None if it may block, and so needs one to itself."""
    at, name = _inner(command)
    if wait or name in MAY_BLOCK:
        return None
    if name == "CART" and _name(command, at + 1) == "WAIT":  # the waits of one connection run side by side
        return groups + sum(_word(command, at + 2, codec)) % _CART_LISTS
    return slot_of(key_of(command, codec)) * groups // _SLOTS


def key_of(command: Command, codec: Codec) -> bytes:
    """Returns a command's first key."""
    at, name = _inner(command)
    if name == "CART":
        return b"{carts:%d}" % (sum(_word(command, at + 2, codec)) % _CART_LISTS)
    if name == "XREADGROUP":
        at = next((i for i in range(at + 4, len(command)) if _name(command, i) == "STREAMS"), at)
    elif name == "TXN" and _name(command, at + 1) == "THEN":
        at += 1
    return _word(command, at + _KEY_AT.get(name, 1), codec)


def slot_of(key: bytes) -> int:
    tag, closed, _ = key.partition(b"{")[2].partition(b"}")
    return crc_hqx(tag if tag and closed else key, 0) % _SLOTS


def own_poll_ms(timeout: float) -> int:
    """Returns for how long the package's own CHANGES and CART WAIT block. That fits within the timeout."""
    return max(1, min(1000, int(timeout * 500)))


def wait_of(command: Command, timeout: float) -> float:
    """Returns the seconds for which a command may block, on top of the timeout."""
    at, name = _inner(command)
    if name == "CART" and _name(command, at + 1) == "WAIT":
        return _poll(_name(command, at + 3), 0, timeout)
    if name == "CHANGES":
        return max((_poll(_name(command, i + 1), _LONGEST_POLL_MS, timeout) for i in range(at + 3, len(command)) if _name(command, i) == "BLOCK"), default=0)
    if name not in MAY_BLOCK:
        return 0
    if not name.startswith("XREAD"):
        return _LONGEST_WAIT
    while (option := _name(command, at + 1)) not in ("BLOCK", "STREAMS", ""):
        at += {"GROUP": 3, "COUNT": 2}.get(option, 1)
    if option != "BLOCK" or not (ms := _name(command, at + 2)).isdecimal():
        return 0
    return min(int(ms) / 1000 or _FOREVER, _FOREVER if name == "XREAD" else _LONGEST_WAIT)


def _poll(word: str, ms_for_zero: int, timeout: float) -> float:
    ms = (min(int(word), _LONGEST_POLL_MS) or ms_for_zero) if word.isdecimal() else 0
    return ms / 1000 if ms > own_poll_ms(timeout) else 0


def _inner(command: Command) -> tuple[int, str]:
    """Returns where a command begins behind its prefixes, and its name."""
    at = 0
    while (name := _name(command, at)) in ("REQ", "ONCE", "SINCE"):
        at += 2
    return at, name


def _name(command: Command, at: int) -> str:
    word: Word = command[at] if at < len(command) else ""
    return (word.decode("latin-1") if isinstance(word, bytes) else str(word)).upper()


def _word(command: Command, at: int, codec: Codec) -> bytes:
    return codec.encode(command[at]) if at < len(command) else b""
