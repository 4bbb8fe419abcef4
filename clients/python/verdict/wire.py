"""The bytes of a connection, without any socket: commands, replies, and the marks that tie the two together."""

import os
import re
from collections import deque
from typing import Any

import redis

from .model import Refused

Word = str | bytes | int
Command = tuple[Word, ...]


# The start of most verdicts, up to the result. It is read in one step, and not in six.
_COMMITTED = re.compile(rb"\*7\r\n\+committed\r\n:(\d+)\r\n:(\d+)\r\n:(\d+)\r\n:(\d+)\r\n")


class ErrorReply(redis.ResponseError):
    """An error that the proxy has sent, with its code. It is passed as a value."""


class Lost(Exception):
    """Stands for a reply that did not come. It is passed as a value."""


class Crossed(OSError):
    """A connection's replies do not match its commands."""


class Codec:
    """Turns words into bytes. A byte that is not valid in the encoding stands as a lone surrogate."""

    def __init__(self, settings: redis.ConnectionPool) -> None:
        self._encoder = settings.get_encoder()
        self.encoding: str = self._encoder.encoding

    def encode(self, word: Word) -> bytes:
        try:
            if type(word) is str:
                return word.encode(self.encoding, "surrogateescape")
            return b"%d" % word if type(word) is int else bytes(self._encoder.encode(word))
        except (redis.DataError, UnicodeEncodeError) as e:
            raise Refused(str(e)) from None

    def pack(self, command: Command) -> bytes:
        encoding, parts = self.encoding, [b"*%d\r\n" % len(command)]
        try:
            for word in command:
                data = word.encode(encoding, "surrogateescape") if type(word) is str else self.encode(word)
                parts.append(b"$%d\r\n%b\r\n" % (len(data), data))
        except UnicodeEncodeError as e:
            raise Refused(str(e)) from None
        return b"".join(parts)


class _Parser:
    """Reads RESP2 in pieces of any size."""

    def __init__(self, encoding: str) -> None:
        self._encoding = encoding
        self._input = bytearray()
        self._open: list[tuple[list[Any], int]] = []  # the arrays that lack elements, and their lengths

    def feed(self, data: bytes) -> list[Any]:
        """Returns the replies that `data` completes."""
        buffer, arrays, replies, at = self._input, self._open, [], 0
        buffer += data
        value: Any
        while True:
            if not arrays and (start := _COMMITTED.match(buffer, at)):
                arrays.append((["committed", *map(int, start.groups())], 7))
                at = start.end()
            if (end := buffer.find(b"\r\n", at)) < 0:
                break
            kind, line, after = buffer[at], buffer[at + 1 : end], end + 2
            if kind == 58:  # :
                value = int(line)
            elif kind == 43:  # +
                value = line.decode(self._encoding, "surrogateescape")
            elif kind == 45:  # -
                value = ErrorReply(line.decode(errors="replace"))
            elif (length := int(line)) < 0:
                value = None
            elif kind == 36:  # $
                if len(buffer) < after + length + 2:
                    break
                value = buffer[after : after + length].decode(self._encoding, "surrogateescape")
                after += length + 2
            elif length:
                arrays.append(([], length))
                at = after
                continue
            else:
                value = []
            at = after
            while arrays:
                array, length = arrays[-1]
                array.append(value)
                if len(array) < length:
                    break
                value = arrays.pop()[0]
            else:
                replies.append(value)
        del buffer[:at]
        return replies


class Frames:
    """A frame is commands that are sent together, and then ECHO with a mark that is used once.

    Replies are passed on only when their frame's mark has come, straight after as many replies as it has commands.
    So a reply that is missing, repeated or left over from another call is never taken for a later call's.
    """

    def __init__(self, encoding: str) -> None:
        self._parser = _Parser(encoding)
        self._name, self._sent = os.urandom(8).hex(), 0
        self._open: deque[tuple[int, str]] = deque()  # the number of commands, and the mark
        self._replies: list[Any] = []  # of the first open frame

    def frame(self, commands: list[bytes]) -> bytes:
        self._sent += 1
        mark = f"{self._name}:{self._sent}"
        self._open.append((len(commands), mark))
        return b"%b*2\r\n$4\r\nECHO\r\n$%d\r\n%b\r\n" % (b"".join(commands), len(mark), mark.encode())

    def feed(self, data: bytes) -> list[list[Any]]:
        """Returns the replies of each frame that `data` completes. After an error, the connection must be closed."""
        if not data:
            raise ConnectionError("the proxy has closed the connection")
        try:
            replies = self._parser.feed(data)
        except ValueError:
            raise Crossed("a reply is not RESP") from None
        complete = []
        for reply in replies:
            if not self._open or (reply == self._open[0][1]) != (len(self._replies) == self._open[0][0]):
                raise Crossed("a reply belongs to another call")
            if len(self._replies) < self._open[0][0]:
                self._replies.append(reply)
            else:
                complete.append(self._replies)
                self._replies = []
                self._open.popleft()
        return complete
