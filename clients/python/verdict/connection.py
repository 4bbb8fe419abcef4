"""Connections to the proxy. The proxy sees a command through nodes' failures, and this through the proxy's own."""

import os
import random
import time
from contextlib import suppress
from itertools import islice
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.connection import DefaultParser, parse_url
from redis.retry import Retry

from .model import Committed, NotApplied, Outcome, Position, Refused, Trimmed, Unavailable, Unknown

Word = str | bytes | int


class _Parser(DefaultParser):  # type: ignore[valid-type,misc]
    """Leaves an error as it is. redis-py would cut off its code, and raise some errors even from inside a verdict."""

    @classmethod
    def parse_error(cls, response: str) -> redis.ResponseError:
        return redis.ResponseError(response)


class _Unexecuted(Unavailable):
    """Every attempt of a write was answered, and none was executed."""


class Connections:
    """A connection belongs to one call, and becomes idle only once that has read its whole reply.

    redis-py's pool takes one back after any exception, such as a signal handler's, and the next call would read that reply.
    """

    def __init__(self, url: str, timeout: float, options: dict[str, Any]) -> None:
        self._timeout = timeout
        # As in from_url, the URL overrides the options, except for the class of the connections.
        options = options | {k: v for k, v in parse_url(url).items() if k != "connection_class" or k not in options}
        options.update(socket_timeout=timeout, retry=Retry(NoBackoff(), 0), encoding_errors="surrogateescape", parser_class=_Parser)
        options["protocol"] = 2  # all that _Parser reads
        if int(redis.__version__.split(".")[0]) < 5:
            del options["protocol"]  # it knows no other
        self._settings = redis.ConnectionPool(decode_responses=True, **options)
        self._idle: list[redis.Connection] = []  # append and pop are atomic
        self._closed = False

    def close(self) -> None:
        self._closed = True
        while connection := self._take_idle():
            connection.disconnect()

    def _take_idle(self) -> redis.Connection | None:
        try:
            return self._idle.pop()
        except IndexError:
            return None

    def _take(self) -> redis.Connection:
        while connection := self._take_idle():
            with suppress(redis.ConnectionError):  # the proxy has closed it
                if connection.pid == os.getpid() and not connection.can_read():
                    return connection
            connection.disconnect()
        return self._settings.connection_class(**self._settings.connection_kwargs)

    def _send(self, command: tuple[Word, ...]) -> Any:
        connection = self._take()
        try:
            if command[0] == "CANCEL":  # the result alone may not tell who won
                connection.send_command("CLIENT", "SETINFO", "WON", "yes")
                connection.read_response()
            connection.send_command(*map(connection.encoder.encode, command))  # hiredis would ignore how replies were decoded
            reply = connection.read_response()
        except redis.ResponseError as e:
            reply = e
        except BaseException:
            connection.disconnect()
            raise
        self._idle.append(connection)
        if self._closed:
            self.close()
        if isinstance(reply, redis.ResponseError):
            raise reply
        return reply

    def encode(self, reply: str) -> bytes:
        """Returns the bytes that a reply was decoded from."""
        return self._settings.get_encoder().encode(reply)

    def deadline(self) -> float:
        """Returns until when a call that begins now is tried."""
        return time.monotonic() + self._timeout

    def ask(self, *command: Word, deadline: float | None = None) -> Any:
        """Sends a command that is safe to repeat, until it is answered or the time is up."""
        deadline, first = deadline or self.deadline(), True
        writes = unexecuted = command[0] in ("REQ", "CANCEL")
        passing = ("NOTREADY", "REFUSED") if writes else ("NOTREADY", "REFUSED", "OOM")
        while True:
            try:
                reply = self._send(command)
                if not writes or _settles(reply):
                    return reply
                problem = str(reply[:6][-1])
            except (redis.ResponseError, redis.AuthenticationError, redis.DataError, UnicodeEncodeError) as e:
                problem = str(e)
                if problem.startswith("TRIMMED"):
                    raise Trimmed(problem) from None
                if not problem.startswith(passing):
                    # An error speaks only for its own attempt, and EXPIRED not even for that.
                    certain = first and not problem.startswith("EXPIRED")
                    raise (Refused if certain else Unavailable)(problem) from None
            except (redis.ConnectionError, redis.TimeoutError) as e:
                problem = f"no answer from the proxy: {e}"
            unexecuted &= problem.startswith("NOTREADY")
            if time.monotonic() >= deadline:
                raise (_Unexecuted if unexecuted else Unavailable)(problem)
            first = False
            time.sleep(random.uniform(0, 0.1))

    def settle(self, id: str, *command: Word, deadline: float | None = None, fresh: bool = False) -> Outcome:
        """Sends REQ or CANCEL. An ID is fresh if nobody else can have sent it."""
        try:
            verdict = self.ask(*command, deadline=deadline)
        except Unavailable as e:
            return NotApplied(id, "not-ready") if fresh and isinstance(e, _Unexecuted) else Unknown(id, str(e))
        if verdict[0] == "not-applied":
            return NotApplied(id, verdict[1])
        position, result = Position(*verdict[1:5]), verdict[5]
        if isinstance(result, Exception):
            return Committed(id, position, None, str(result), False)
        return Committed(id, position, result, None, verdict[6] == 1 if len(verdict) > 6 else _won(command[2:], result))


def _won(write: tuple[Word, ...], result: Any) -> bool:
    """Tells whether a write's condition held. Most say null or 0 if it did not, but a few give the old value."""
    words = (word.decode(errors="surrogateescape") if isinstance(word, bytes) else str(word) for word in write)
    name = next(words).upper()
    if name == "SINCE":
        return _won(write[2:], result)
    if name == "INCREX":
        return result[1] not in (0, "0")
    held, gives_old = True, name == "GETSET"
    for option in map(str.upper, islice(words, 2, None)) if name == "SET" else ():
        if option == "GET":
            gives_old = True
        elif option in ("NX", "XX"):
            held = (result is None) == (option == "NX")
        elif option in ("IFEQ", "IFNE"):
            held = (result == next(words)) == (option == "IFEQ")
    return held if gives_old else result not in (None, 0)


def _settles(verdict: list[Any]) -> bool:
    lacks_reply = verdict[0] == "committed" and isinstance(verdict[5], Exception) and str(verdict[5]).startswith("COMMITTED")
    return verdict[0] != "unknown" and not lacks_reply
