"""The blocking client, and its batches."""

import heapq
import time
from collections import defaultdict, deque
from collections.abc import Iterator, Mapping
from typing import Any

from .attempts import Request, Steps, T
from .calls import Calls, Follower
from .connection import Connections
from .model import CartState, Refused, Unavailable
from .places import TOPOLOGY, count_groups, place_of

_ROUND_BYTES = 128 << 10  # about 1,000 holds. A socket takes so much at once, so sending never waits for replies to be read.


class Verdict(Calls):
    """A client of `verdict proxy`, which all threads of a process may share.

    `url` begins with redis://, rediss:// or unix://, and `options` go to redis-py. A command is tried for `timeout` seconds,
    and its last attempt may take as long again. Each write takes an `id` from `new_id`, for callers that store it first.
    """

    def __init__(self, url: str = "redis://127.0.0.1:6379", *, timeout: float = 5, **options: Any) -> None:
        self._connections = Connections(url, timeout, options)
        self._groups = 0
        super().__init__(self._connections.codec, timeout)

    def close(self) -> None:
        """Closes the idle connections. Calls go on to their outcomes, and then close theirs."""
        self._connections.close()

    def batch(self) -> "Batch":
        """Returns an empty batch, which has the same calls."""
        return Batch(self)

    def follow(self, prefix: str) -> Iterator[Mapping[str, str | None]]:
        """Yields a map of the keys that begin with `prefix`, at once and whenever it has updated it. It waits out any outage."""
        follower = Follower(self, prefix)
        while True:
            yield self._run(follower.update())

    def finish_carts(self) -> dict[str, CartState]:
        """Deprecated, and does nothing: the cluster finishes carts."""
        return {}

    def _run(self, steps: Steps[T]) -> T:
        reply = None
        while True:
            try:
                step = steps.send(reply)
            except StopIteration as end:
                return end.value
            if isinstance(step, tuple):
                [[reply]] = self._connections.exchange([[step[1]]], step[2])
            else:
                time.sleep(step)

    def _exchange(self, requests: dict[int, Request]) -> Iterator[tuple[int, Any]]:
        """Sends requests side by side, and yields each one's number and reply."""
        if not self._groups:
            [[topology]] = self._connections.exchange([[TOPOLOGY]])
            if isinstance(topology, Exception):
                yield from ((i, topology) for i in requests)
                return
            self._groups = count_groups(topology)
        places = defaultdict(list)
        for i, (command, _, wait) in requests.items():
            place = place_of(command, wait, self._groups, self._codec)
            places[-1 - i if place is None else place].append(i)
        frames = ([requests[i][1] for i in numbers] for numbers in places.values())
        wait = max((request[2] for request in requests.values()), default=0)
        for numbers, replies in zip(places.values(), self._connections.exchange(frames, wait)):
            yield from zip(numbers, replies)


class Batch(Calls):
    """Collects calls, and makes them side by side. It is not a transaction, and keeps no order among them. It is for one thread."""

    def __init__(self, client: Verdict) -> None:
        super().__init__(client._codec, client._timeout)
        self._client, self._proxy = client, client._proxy
        self._calls: list[Steps[Any]] = []

    def _run(self, steps: Steps[Any]) -> None:
        self._calls.append(steps)

    def run(self) -> list[Any]:
        """Returns what each call returns or raises, in their order, and empties the batch. A call's timeout begins when its turn comes."""
        calls, self._calls = self._calls, []
        results: list[Any] = [None] * len(calls)
        unbegun = deque(range(len(calls)))
        ready: deque[tuple[int, Request]] = deque()
        paused: list[tuple[float, int]] = []  # a heap, by the end of the pause

        def advance(i: int, reply: Any = None) -> None:
            try:
                step = calls[i].send(reply)
            except StopIteration as end:
                results[i] = end.value
            except (Refused, Unavailable) as e:
                results[i] = e
            else:
                if isinstance(step, tuple):
                    ready.append((i, step))
                else:
                    heapq.heappush(paused, (time.monotonic() + step, i))

        while unbegun or ready or paused:
            if not unbegun and not ready:
                time.sleep(max(0, paused[0][0] - time.monotonic()))
            while paused and paused[0][0] <= time.monotonic():
                advance(heapq.heappop(paused)[1])
            requests: dict[int, Request] = {}
            size = 0
            while ready or unbegun:
                if not ready:
                    advance(unbegun.popleft())
                    continue
                size += len(ready[0][1][1])
                if requests and size > _ROUND_BYTES:
                    break
                i, request = ready.popleft()
                requests[i] = request
            for i, reply in self._client._exchange(requests):
                advance(i, reply)
        return results
