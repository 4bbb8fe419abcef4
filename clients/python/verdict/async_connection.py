"""The connections of the client for asyncio. All its tasks share them, and what they send in one turn of the loop goes in one write."""

import asyncio
from collections import deque
from contextlib import suppress
from typing import Any

import redis.asyncio
from redis.asyncio.retry import Retry

from .attempts import Request
from .places import TOPOLOGY, count_groups, place_of
from .settings import FAILURES, GREETING, reply_for, settings_of
from .wire import Codec, Frames, Lost

_FRAME = 256  # commands at most, since the first reply waits for the last

Reply = asyncio.Future[Any]


class _Connection:
    """When it fails, or a command has waited for the timeout, all its commands get Lost, and it has ended."""

    def __init__(self, settings: redis.asyncio.ConnectionPool, encoding: str, timeout: float) -> None:
        self._loop, self._timeout = asyncio.get_running_loop(), timeout
        self._frames = Frames(encoding)
        self._unsent: list[bytes] = []
        self._waiting: deque[tuple[Reply, float]] = deque()  # with the time at which each is given up
        self._writer: Any = None
        self._alarm: asyncio.TimerHandle | None = None
        self.ended = self.closing = False
        self.task = self._loop.create_task(self._serve(settings.connection_class(**settings.connection_kwargs)))

    def is_idle(self) -> bool:
        return not self._waiting

    def send(self, command: bytes, wait: float = 0) -> Reply:
        """A command that may block for `wait` seconds must have the connection to itself."""
        reply = self._loop.create_future()
        self._waiting.append((reply, self._loop.time() + self._timeout + wait))
        if not self._unsent and self._writer:
            self._loop.call_soon(self._flush)
        self._unsent.append(command)
        if not self._alarm:
            self._watch()
        return reply

    def close(self) -> None:
        """Ends it once its commands are answered."""
        self.closing = True
        if self.is_idle():
            self._stop(Lost("the client is closed"))

    def _flush(self) -> None:
        unsent, self._unsent = self._unsent, []
        if not self.ended:
            self._writer.write(b"".join(self._frames.frame(unsent[at : at + _FRAME]) for at in range(0, len(unsent), _FRAME)))

    def _watch(self) -> None:
        self._alarm = None
        if self._waiting and self._waiting[0][1] <= self._loop.time():
            self._stop(Lost("timed out"))
        elif self._waiting:
            self._alarm = self._loop.call_at(min(self._waiting[0][1], self._loop.time() + self._timeout), self._watch)  # the next may block less

    async def _serve(self, opened: Any) -> None:
        try:
            await opened.send_command(*GREETING)
            await opened.read_response()
            self._writer = opened._writer
            self._flush()
            while not (self.closing and self.is_idle()):
                for replies in self._frames.feed(await opened._reader.read(1 << 16)):
                    self._answer(replies)
        except FAILURES as e:
            self._end(reply_for(e))
        finally:
            self._end(Lost("the connection has ended"))
            if self._writer:
                self._writer.transport.abort()  # closing would first wait to send the rest
            with suppress(*FAILURES):
                await opened.disconnect()

    def _answer(self, replies: list[Any]) -> None:
        for reply in replies:
            future = self._waiting.popleft()[0]
            if not future.done():  # its task may have been cancelled
                future.set_result(reply)

    def _end(self, reply: Exception) -> None:
        self.ended = True
        self._answer([reply] * len(self._waiting))
        if self._alarm:
            self._alarm.cancel()

    def _stop(self, reply: Lost) -> None:
        if not self.ended:
            self._end(reply)
            self.task.cancel()


class AsyncConnections:
    def __init__(self, url: str, timeout: float, options: dict[str, Any]) -> None:
        self._timeout = timeout
        self._settings = settings_of(redis.asyncio.connection, Retry, url, timeout, options)
        self.codec = Codec(self._settings)
        self._places: dict[int, _Connection] = {}  # those below 0 are for commands that block
        self._groups = 0
        self._topology: Reply | None = None
        self._closed = False

    async def close(self) -> None:
        self._closed = True
        live = [connection for connection in self._places.values() if not connection.task.done()]
        for connection in live:
            connection.close()
        if live:
            await asyncio.wait([connection.task for connection in live])

    async def send(self, request: Request) -> Any:
        if not self._groups:
            if not self._topology or self._topology.done():
                self._topology = self._at(0).send(TOPOLOGY)
            reply = await asyncio.shield(self._topology)
            if isinstance(reply, Exception):
                return reply
            self._groups = self._groups or count_groups(reply)
        place = place_of(request[0], request[2], self._groups, self.codec)
        if place is None:
            place = -1
            while place in self._places and not self._places[place].is_idle():
                place -= 1
        return await self._at(place).send(*request[1:])

    def _at(self, place: int) -> _Connection:
        connection = self._places.get(place)
        if not connection or connection.ended or connection.task.done():
            connection = self._places[place] = _Connection(self._settings, self.codec.encoding, self._timeout)
            connection.closing = self._closed
        return connection
