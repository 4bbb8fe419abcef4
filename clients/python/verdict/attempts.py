"""Sends a command until it is answered. The proxy sees it through nodes' failures, and this through the proxy's own.

Nothing here waits or has a socket. A call is a generator of steps, which the blocking client and the one for asyncio each carry out.
"""

import random
import time
from collections.abc import Generator
from typing import Any, TypeVar

from .model import Committed, NotApplied, Outcome, Position, Refused, Trimmed, Unavailable, Unknown, new_id
from .places import wait_of
from .wire import Codec, Command, ErrorReply, Lost

T = TypeVar("T")
Request = tuple[Command, bytes, float]  # a command, the same as it is sent, and the seconds for which it may block
Steps = Generator[Request | float, Any, T]  # a request is answered with its reply or with Lost; a number is seconds to pause

_PASSING_FOR_WRITES = ("NOTREADY", "REFUSED")
_PASSING_FOR_READS = ("NOTREADY", "REFUSED", "OOM", "COPYREFUSED", "UNKNOWN")


class _Unexecuted(Unavailable):
    """Every attempt of a write was answered, and none was executed."""


class Attempts:
    def __init__(self, codec: Codec, timeout: float) -> None:
        self._pack, self._timeout = codec.pack, timeout

    def deadline(self) -> float:
        """Returns until when a call that begins now is tried."""
        return time.monotonic() + self._timeout

    def ask(self, command: Command, deadline: float | None = None) -> Steps[Any]:
        """Sends a command that is safe to repeat, until it is answered or the time is up."""
        wait = wait_of(command)
        deadline, first, request = (deadline or self.deadline()) + wait, True, (command, self._pack(command), wait)
        writes = unexecuted = command[0] in ("REQ", "CANCEL")
        while True:
            reply = yield request
            if isinstance(reply, Lost):
                problem = f"no answer from the proxy: {reply}"
            elif isinstance(reply, ErrorReply):
                problem = str(reply)
                if problem.startswith("TRIMMED"):
                    raise Trimmed(problem)
                if not problem.startswith(_PASSING_FOR_WRITES if writes else _PASSING_FOR_READS):
                    # An error speaks only for its own attempt, and these two not even for that.
                    certain = first and not problem.startswith(("EXPIRED", "COMMITTED"))
                    raise (Refused if certain else Unavailable)(problem)
            elif not writes or _settles(reply):
                return reply
            else:
                problem = str(reply[:6][-1])
            unexecuted &= problem.startswith("NOTREADY")
            if time.monotonic() >= deadline:
                raise (_Unexecuted if unexecuted else Unavailable)(problem)
            first = False
            yield random.uniform(0, 0.1)

    def settle(self, id: str, command: Command, deadline: float | None = None, fresh: bool = False) -> Steps[Outcome]:
        """Sends REQ or CANCEL. An ID is fresh if nobody else can have sent it."""
        try:
            verdict = yield from self.ask(command, deadline)
        except Unavailable as e:
            return NotApplied(id, "not-ready") if fresh and isinstance(e, _Unexecuted) else Unknown(id, str(e))
        if verdict[0] == "not-applied":
            return NotApplied(id, verdict[1])
        if len(verdict) < 7:
            return Unknown(id, "the proxy is too old to say who won; upgrade it")
        position, result = Position(*verdict[1:5]), verdict[5]
        if isinstance(result, ErrorReply):
            return Committed(id, position, None, str(result), False)
        return Committed(id, position, result, None, verdict[6] == 1)

    def write(self, command: Command, id: str | None) -> Steps[Outcome]:
        deadline = self.deadline()
        while True:
            used = id or new_id()
            outcome = yield from self.settle(used, ("REQ", used, *command), deadline, not id)
            # A write that waits too long is cancelled. An ID that nobody has stored can be replaced.
            if id or not (isinstance(outcome, NotApplied) and outcome.reason == "cancelled") or time.monotonic() >= deadline:
                return outcome


def _settles(verdict: list[Any]) -> bool:
    if verdict[0] == "committed":
        return not (isinstance(verdict[5], ErrorReply) and str(verdict[5]).startswith("COMMITTED"))  # it lacks its reply
    return verdict[0] == "not-applied"
