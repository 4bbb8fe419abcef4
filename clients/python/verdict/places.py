"""Chooses a command's connection. Replies come in order, so a command that waits holds up all behind it.

Each group therefore has a connection. A wrong guess at a command's group costs only that separation.
"""

import json
from binascii import crc_hqx

from .wire import Codec, Command, Word

_SLOTS = 16384
_MAY_BLOCK = {"CHANGES", "XREAD", "XREADGROUP", "BLPOP", "BRPOP", "BLMPOP", "BLMOVE", "BRPOPLPUSH", "BZPOPMIN", "BZPOPMAX", "BZMPOP"}
_LONGEST_WAIT = 5  # seconds for which the server lets a write with an ID block
_FOREVER = 1 << 21  # seconds
_CART_LISTS = 16  # the tags of the carts' records

TOPOLOGY = b"*1\r\n$8\r\nTOPOLOGY\r\n"


def count_groups(topology: str) -> int:
    return len(json.loads(topology)["groups"])


def place_of(command: Command, groups: int, codec: Codec) -> int | None:
    """Returns the number of the connection that a command shares, or None if it may block, and so needs one to itself."""
    at, name = _inner(command)
    if name in _MAY_BLOCK:
        return None
    if name == "CART":
        cart_list = sum(_word(command, at + 2, codec)) % _CART_LISTS
        if _name(command, at + 1) == "WAIT":  # the waits of one connection run side by side
            return groups + cart_list
        key = b"carts:%d" % cart_list
    elif name.startswith("EVAL") or name == "SCANV" or name == "TXN" and _name(command, at + 1) == "THEN":
        key = _word(command, at + 3, codec)
    else:
        key = _word(command, at + (2 if name in ("TXN", "MSETEX") else 1), codec)
    tag, closed, _ = key.partition(b"{")[2].partition(b"}")
    return crc_hqx(tag if tag and closed else key, 0) % _SLOTS * groups // _SLOTS


def wait_of(command: Command) -> float:
    """Returns the seconds for which a command may block, on top of the timeout. CHANGES stays within that."""
    at, name = _inner(command)
    if name not in _MAY_BLOCK or name == "CHANGES":
        return 0
    if not name.startswith("XREAD"):
        return _LONGEST_WAIT
    while (option := _name(command, at + 1)) not in ("BLOCK", "STREAMS", ""):
        at += {"GROUP": 3, "COUNT": 2}.get(option, 1)
    if option != "BLOCK" or not (ms := _name(command, at + 2)).isdecimal():
        return 0
    return min(int(ms) / 1000 or _FOREVER, _FOREVER if name == "XREAD" else _LONGEST_WAIT)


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
