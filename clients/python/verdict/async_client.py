"""The client for asyncio, and its batches."""

import asyncio
from collections.abc import AsyncIterator, Mapping
from typing import Any

from .async_connection import AsyncConnections
from .attempts import Steps, T
from .calls import Calls, Follower
from .model import Refused, Unavailable

_BATCH_TASKS = 2000  # the calls of a batch that are under way at once


class AsyncVerdict(Calls):
    """Is `Verdict` for asyncio, with the same arguments, and calls that are awaited. The tasks of one event loop may share it.

    Cancelling a task does not stop its write. To learn the outcome later, give the write an `id`.
    """

    def __init__(self, url: str = "redis://127.0.0.1:6379", *, timeout: float = 5, **options: Any) -> None:
        self._connections = AsyncConnections(url, timeout, options)
        super().__init__(self._connections.codec, timeout)

    async def close(self) -> None:
        """Closes each connection once its commands are answered. Calls go on to their outcomes."""
        await self._connections.close()

    async def __aenter__(self) -> "AsyncVerdict":
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def batch(self) -> "AsyncBatch":
        """Returns an empty batch, which has the same calls."""
        return AsyncBatch(self)

    async def follow(self, prefix: str) -> AsyncIterator[Mapping[str, str | None]]:
        """Yields a map of the keys that begin with `prefix`, at once and whenever it has updated it. It waits out any outage."""
        follower = Follower(self, prefix)
        while True:
            yield await self._run(follower.update())

    async def _run(self, steps: Steps[T]) -> T:
        reply = None
        while True:
            try:
                step = steps.send(reply)
            except StopIteration as end:
                return end.value
            reply = await (self._connections.send(step) if isinstance(step, tuple) else asyncio.sleep(step))


class AsyncBatch(Calls):
    """Is `Batch` for asyncio. Only `run` is awaited."""

    def __init__(self, client: AsyncVerdict) -> None:
        super().__init__(client._codec, client._timeout)
        self._client, self._proxy = client, client._proxy
        self._calls: list[Steps[Any]] = []

    def _run(self, steps: Steps[Any]) -> None:
        self._calls.append(steps)

    async def run(self) -> list[Any]:
        """Returns what each call returns or raises, in their order, and empties the batch. A call's timeout begins when its turn comes."""
        calls, self._calls = self._calls, []
        results: list[Any] = [None] * len(calls)
        unbegun = enumerate(calls)

        async def work() -> None:
            for i, steps in unbegun:
                try:
                    results[i] = await self._client._run(steps)
                except (Refused, Unavailable) as e:
                    results[i] = e

        await asyncio.gather(*(work() for _ in range(min(len(calls), _BATCH_TASKS))))
        return results
