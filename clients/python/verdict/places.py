"""Chooses a command's connection. Replies come in order, so a command that waits holds up all behind it.

Each group therefore has a connection. A wrong guess at a command's group costs only that separation.
"""

import json
from binascii import crc_hqx

from .wire import Codec, Command, Word

_SLOTS = 16384
_MAY_BLOCK = {"CHANGES", "XREAD", "XREADGROUP", "BLPOP", "BRPOP", "BLMPOP", "BLMOVE", "BRPOPLPUSH", "BZPOPMIN", "BZPOPMAX", "BZMPOP"}
_CART_LISTS = 16  # the tags of the carts' records

TOPOLOGY = b"*1\r\n$8\r\nTOPOLOGY\r\n"


def count_groups(topology: str) -> int:
    return len(json.loads(topology)["groups"])


def place_of(command: Command, groups: int, codec: Codec) -> int | None:
    """Returns the number of the connection that a command shares, or None if it may block, and so needs one to itself."""
    at = 0
    while (name := _name(command, at)) in ("REQ", "ONCE", "SINCE"):
        at += 2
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


def _name(command: Command, at: int) -> str:
    word: Word = command[at] if at < len(command) else ""
    return word.upper() if isinstance(word, str) else ""


def _word(command: Command, at: int, codec: Codec) -> bytes:
    return codec.encode(command[at]) if at < len(command) else b""
