"""Sends a command until it is answered. The proxy sees it through nodes' failures, and this through the proxy's own.

Nothing here waits or has a socket. A call is a generator of steps, which the blocking client and the one for asyncio each carry out.
"""

import random
import time
from collections.abc import Generator
from typing import Any, TypeVar

from .model import ID, Committed, NotApplied, Outcome, Position, Refused, Trimmed, Unavailable, Unknown, new_id
from .places import key_of, slot_of, wait_of
from .wire import Codec, Command, ErrorReply, Lost

T = TypeVar("T")
Request = tuple[Command, bytes, float]  # a command, the same as it is sent, and the seconds for which it may block
Steps = Generator[Request | float, Any, T]  # a request is answered with its reply or with Lost; a number is seconds to pause

_TOO_OLD = "the proxy is too old to say who won; upgrade it"
_PASSING_FOR_WRITES = ("NOTREADY", "REFUSED")
_PASSING_FOR_READS = ("NOTREADY", "REFUSED", "OOM", "COPYREFUSED", "UNKNOWN")
_UNLEARNED = "{}"  # ends an ID in place of a prefix that is not known; servers refuse such a word


class _Unexecuted(Unavailable):
    """Every attempt of a write was answered, and none was executed."""


class Attempts:
    def __init__(self, codec: Codec, timeout: float) -> None:
        self._codec, self._pack, self._timeout = codec, codec.pack, timeout
        self._groups: dict[int, int] = {}  # by slot, as LOCATE has said
        self._terms: dict[int, int] = {}  # the latest that each group is known to have had
        self._prefix = _UNLEARNED  # of the keys, behind `proxy --tag`

    def deadline(self) -> float:
        """Returns until when a call that begins now is tried."""
        return time.monotonic() + self._timeout

    def ask(self, command: Command, deadline: float | None = None, resend: Command | None = None) -> Steps[Any]:
        """Sends a command that is safe to repeat, until it is answered or the time is up."""
        wait = wait_of(command, self._timeout)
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
            if first and resend:
                request = (resend, self._pack(resend), wait)
            first = False
            yield random.uniform(0, 0.1)

    def cancel(self, key: str, id: ID) -> Steps[Outcome]:
        given, since = _id_and_since(id)
        return self._settle(given, since, self.ask(("CANCEL", key, given, *_since(since))), False)

    def write(self, command: Command, id: ID | None) -> Steps[Outcome]:
        """Resends have SINCE, so that none runs anew after a restore. A first attempt needs none, and the proxy bundles those without."""
        deadline = self.deadline()
        given, stored = _id_and_since(id)
        key = key_of(command, self._codec)
        slot = slot_of(key)
        try:
            if slot not in self._groups:
                yield from self._locate(key, slot, deadline)
        except Unavailable as e:
            return self._unknown(given, str(e), stored) if given else NotApplied(new_id(), "not-ready")
        if command and self._codec.encode(command[0]).upper() == b"SINCE":
            return (yield from self._write(command, given, 0, 0, deadline))
        group = self._groups.get(slot, -1)
        outcome = yield from self._write(command, given, stored, stored or self._terms.get(group, 0), deadline)
        if isinstance(outcome, Committed) and self._note_term(outcome.position.group, outcome.position.term) != group:
            self._groups.pop(slot, None)
        return outcome

    def _locate(self, key: bytes, slot: int, deadline: float) -> Steps[None]:
        try:
            group, term, _, _, self._prefix = yield from self.ask(("LOCATE", key, "PREFIX"), deadline)
            self._groups[slot] = self._note_term(group, term)
        except Refused as e:  # the write will be too, in its own words, unless the proxy lacks the option
            if str(e).startswith("ERR wrong number"):
                raise Refused(_TOO_OLD) from None

    def _unknown(self, id: str, reason: str, since: int) -> Unknown:
        """The prefix leads CANCEL to the write's group at any server."""
        return Unknown(id if "{" in id else id + self._prefix, reason, since=since)

    def _note_term(self, group: int, term: int) -> int:
        self._terms[group] = max(term, self._terms.get(group, 0))
        return group

    def _write(self, command: Command, id: str | None, first_since: int, since: int, deadline: float) -> Steps[Outcome]:
        while True:
            used = id or new_id()
            attempts = self.ask(("REQ", used, *_since(first_since), *command), deadline, ("REQ", used, *_since(since), *command))
            outcome = yield from self._settle(used, since, attempts, not id)
            # A write that waits too long is cancelled. An ID that nobody has stored can be replaced.
            if id or not (isinstance(outcome, NotApplied) and outcome.reason == "cancelled") or time.monotonic() >= deadline:
                return outcome

    def _settle(self, id: str, since: int, attempts: Steps[Any], fresh: bool) -> Steps[Outcome]:
        """Takes the attempts of a REQ or a CANCEL. An ID is fresh if nobody else can have sent it."""
        try:
            verdict = yield from attempts
        except Unavailable as e:
            return NotApplied(id, "not-ready") if fresh and isinstance(e, _Unexecuted) else self._unknown(id, str(e), since)
        if verdict[0] == "not-applied":
            return NotApplied(id, verdict[1])
        if len(verdict) < 7:
            return self._unknown(id, _TOO_OLD, since)
        position, result = Position(*verdict[1:5]), verdict[5]
        if isinstance(result, ErrorReply):
            return Committed(id, position, None, str(result), False)
        return Committed(id, position, result, None, verdict[6] == 1)


def _id_and_since(id: ID | None) -> tuple[Any, int]:
    """Returns an ID as the client's own proxy takes it, and the term that was stored with it."""
    given, since = id if isinstance(id, (tuple, list)) else (id, 0)
    return given.removesuffix(_UNLEARNED) if isinstance(given, str) else given, since


def _since(term: int) -> Command:
    words: Command = ("SINCE", term)
    return words if term else ()


def _settles(verdict: list[Any]) -> bool:
    if verdict[0] == "committed":
        return not (isinstance(verdict[5], ErrorReply) and str(verdict[5]).startswith("COMMITTED"))  # it lacks its reply
    return verdict[0] == "not-applied"
