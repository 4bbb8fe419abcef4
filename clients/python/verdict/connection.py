"""The blocking client's connections to the proxy."""

import os
import time
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import redis
from redis.retry import Retry

from .settings import FAILURES, GREETING, reply_for, settings_of
from .wire import Codec, Frames, Lost


class _Connection:
    def __init__(self, settings: redis.ConnectionPool, encoding: str) -> None:
        self._opened: Any = settings.connection_class(**settings.connection_kwargs)
        self._frames = Frames(encoding)
        self._socket: Any = None

    def is_sound(self) -> bool:
        with suppress(redis.ConnectionError):  # the proxy has closed it
            return self._opened.pid == os.getpid() and not self._opened.can_read()
        return False

    def send(self, commands: list[bytes]) -> None:
        if self._socket is None:
            self._opened.send_command(*GREETING)
            self._opened.read_response()
            self._socket = self._opened._sock
        self._socket.sendall(self._frames.frame(commands))

    def receive(self, seconds: float) -> list[Any]:
        self._socket.settimeout(seconds)
        while not (frames := self._frames.feed(self._socket.recv(1 << 16))):
            pass
        return frames[0]

    def close(self) -> None:
        self._opened.disconnect()


class Connections:
    """A connection belongs to one thread, and becomes idle only once that has read all its replies.

    redis-py's pool takes one back after any exception, such as a signal handler's, and the next call would read that reply.
    """

    def __init__(self, url: str, timeout: float, options: dict[str, Any]) -> None:
        self._timeout = timeout
        self._settings = settings_of(redis.connection, Retry, url, timeout, options)
        self.codec = Codec(self._settings)
        self._idle: list[_Connection] = []  # append and pop are atomic
        self._closed = False

    def close(self) -> None:
        self._closed = True
        while connection := self._take_idle():
            connection.close()

    def _take_idle(self) -> _Connection | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None

    def _take(self) -> _Connection:
        while connection := self._take_idle():
            if connection.is_sound():
                return connection
            connection.close()
        return _Connection(self._settings, self.codec.encoding)

    def exchange(self, frames: Iterable[list[bytes]], wait: float = 0) -> list[list[Any]]:
        """Sends each list of commands on a connection of its own, and then returns the replies of each. They may block for `wait`."""
        deadline = time.monotonic() + self._timeout
        replies: list[list[Any]] = []
        busy: dict[int, _Connection] = {}
        try:
            for i, commands in enumerate(frames):
                replies.append([Lost("timed out")] * len(commands))
                if i == 0 or time.monotonic() < deadline:
                    busy[i] = self._take()
                    try:
                        busy[i].send(commands)
                    except FAILURES as e:
                        replies[i] = [reply_for(e)] * len(commands)
                        busy.pop(i).close()
            for i in list(busy):
                try:
                    replies[i] = busy[i].receive(max(deadline + wait - time.monotonic(), self._timeout / 100))
                    self._idle.append(busy.pop(i))
                except FAILURES as e:
                    replies[i] = [reply_for(e)] * len(replies[i])
        finally:
            for connection in busy.values():
                connection.close()
        if self._closed:
            self.close()
        return replies
