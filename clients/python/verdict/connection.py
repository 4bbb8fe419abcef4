"""Connections to the proxy. The proxy sees a command through nodes' failures, and this through the proxy's own."""

import random
import time
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from .model import Committed, NotApplied, Outcome, Position, Refused, Trimmed, Unavailable, Unknown

Word = str | bytes | int


class Connections:
    def __init__(self, url: str, timeout: float, options: dict[str, Any]) -> None:
        self._timeout = timeout
        options = dict(options, socket_timeout=timeout, retry=Retry(NoBackoff(), 0), encoding_errors="surrogateescape")
        self._redis = redis.Redis.from_url(url, decode_responses=True, **options)

    def close(self) -> None:
        self._redis.connection_pool.disconnect()

    def ask(self, *command: Word) -> Any:
        """Sends a command that is safe to repeat, until it is answered or the time is up."""
        deadline, first = time.monotonic() + self._timeout, True
        while True:
            try:
                reply = self._redis.execute_command(*command)
                if command[0] not in ("REQ", "CANCEL") or _settles(reply):
                    return reply
                problem = str(reply[-1])
            except (redis.ResponseError, redis.AuthenticationError) as e:
                problem = str(e)
                if problem.startswith("TRIMMED"):
                    raise Trimmed(problem) from None
                if not problem.startswith(("NOTREADY", "REFUSED")):
                    # An error speaks only for its own attempt, and EXPIRED not even for that.
                    certain = first and not problem.startswith("EXPIRED")
                    raise (Refused if certain else Unavailable)(problem) from None
            except (redis.ConnectionError, redis.TimeoutError) as e:
                problem = f"no answer from the proxy: {e}"
            if time.monotonic() >= deadline:
                raise Unavailable(problem)
            first = False
            time.sleep(random.uniform(0, 0.1))

    def settle(self, id: str, *command: Word) -> Outcome:
        """Sends REQ or CANCEL."""
        try:
            verdict = self.ask(*command)
        except Unavailable as e:
            return Unknown(id, str(e))
        if verdict[0] == "not-applied":
            return NotApplied(id, verdict[1])
        position, result = Position(*verdict[1:5]), verdict[5]
        if isinstance(result, Exception):
            return Committed(id, position, None, str(result), False)
        return Committed(id, position, result, None, result not in (None, 0))


def _settles(verdict: list[Any]) -> bool:
    lacks_reply = isinstance(verdict[-1], Exception) and str(verdict[-1]).startswith("COMMITTED")
    return verdict[0] != "unknown" and not lacks_reply
