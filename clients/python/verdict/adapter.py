"""Makes it safe for redis-py to resend writes: r = once(redis.Redis(port=6400)). See docs/gateways.md for the errors."""

import math
import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cache
from typing import Any, TypeVar

import redis
import redis.asyncio

from .model import new_id
from .places import MAY_BLOCK, slot_of

Client = TypeVar("Client", bound="redis.Redis | redis.asyncio.Redis")

_LOST_WATCH = "The connection was lost while watching one or more keys"
_OVERTAKEN = "REFUSED this read was to be sent again after a later write, and might have seen that; repeat only the read, and not the writes"
_INFO = "INFO server"  # as one word, for which redis-py has no parser
# These keep their order with commands of every slot, or reach keys that they do not name.
_OF_ALL_SLOTS = frozenset(name.encode() for name in [*MAY_BLOCK, *"SCAN SCANV KEYS DBSIZE FLUSHDB FLUSHALL CART VERDICT".split()])
_READS = frozenset("""
    get getv mget exists strlen ttl pttl touch type getrange substr expiretime pexpiretime pool hget hmget hexists hstrlen hlen
    hgetall hkeys hvals hscan hrandfield zcard zscore zmscore zrank zrevrank zscan zrandmember zcount zlexcount zrange zrevrange
    zrangebyscore zrevrangebyscore zrangebylex zrevrangebylex zunion zinter zdiff zintercard scard sismember smismember smembers sscan
    srandmember sunion sinter sdiff sintercard getbit bitcount bitpos bitfield_ro xlen xrange xrevrange xread xpending xinfo seatmap
    seatsleft llen lindex lrange lpos scan scanv changes dbsize keys
""".split())


def once(client: Client) -> Client:
    """Makes each call of client take effect at most once, however often client sends it, and returns client."""
    kind: Any = type(client)
    if not issubclass(kind, (redis.Redis, redis.asyncio.Redis)):
        raise TypeError(f"once takes a Redis, not a {kind.__name__}: connect a plain client to the proxy, or to any node")
    # A subclass, since methods on the instance would make a cycle, and a pipeline that is dropped would keep its connection.
    if not hasattr(client, "_has_once"):
        client.__class__ = _adapted(kind)
    return client


class _Name(str):
    """A command's name. redis-py chooses the reply's parser by its text, and sends the words of its encoding.

    Reads have the prefix too. The server ignores their IDs, and so no list of writes can be out of date.
    """

    id = ""  # dated when it is first sent, since a pipeline may be filled long before

    def encode(self, encoding: str = "utf-8", errors: str = "strict") -> bytes:
        self.id = self.id or new_id()
        return f"ONCE {self.id} {self}".encode(encoding, errors)


class _Watching:
    """Keeps a pipeline's watches from dying unnoticed. redis-py opens a closed connection again without a word."""

    connection: Any
    connection_pool: Any
    watching: bool
    _watched: Any = None  # the socket that has the watches

    def _socket(self) -> Any:
        connection = getattr(self.connection, "_conn", self.connection)  # a client's cache wraps it
        connection.next_health_check = math.inf  # a check that fails would reconnect; the next reply sets the time again
        return connection._writer if hasattr(connection, "_writer") else connection._sock

    def _has_lost_watch(self) -> bool:
        return self.watching and self._socket() is not self._watched

    def _needs_prefix(self, name: str) -> bool:
        """The prefix leads CANCEL to an EXEC's group at any server. Once that is in doubt, it is too late to ask."""
        return name == "WATCH" and not self.watching and not hasattr(self.connection_pool, "_verdict_prefix")

    def parse_response(self, connection: Any, name: str, **options: Any) -> Any:
        if name == "WATCH" and not self.watching:
            self._watched = self._socket()
        return super().parse_response(connection, name, **options)  # type: ignore[misc]

    def _execute_transaction(self, *args: Any) -> Any:
        if self._has_lost_watch():
            raise redis.WatchError(_LOST_WATCH)
        return super()._execute_transaction(*args)  # type: ignore[misc]


@cache
def _adapted(base: Any) -> Any:
    class Once(base):
        _has_once = True

        def execute_command(self, name: str | bytes, *args: Any, **options: Any) -> Any:
            text = name.decode() if isinstance(name, bytes) else name
            if text.upper() in ("MULTI", "WATCH") and not isinstance(self, _Watching):
                raise redis.DataError(f"{text} needs a pipeline: a client would send what follows it on any connection")
            return super().execute_command(text if text.upper() == "ONCE" else _Name(text), *args, **options)

        def pipeline(self, *args: Any, **options: Any) -> Any:
            return once(super().pipeline(*args, **options))

    class Pipeline(_Watching, Once):
        def immediate_execute_command(self, *args: Any, **options: Any) -> Any:
            if self._has_lost_watch():
                self.reset()
                raise redis.WatchError(_LOST_WATCH)
            if self._needs_prefix(args[0]):
                self.connection_pool._verdict_prefix = _prefix_in(super().immediate_execute_command(_INFO))
            return super().immediate_execute_command(*args, **options)

        def _execute_pipeline(self, connection: Any, commands: list[Any], raise_on_error: bool) -> Any:
            overtaken = _overtaken_reads(commands)
            if apart := _of_other_slots(overtaken, commands, connection.encoder):
                with suppress(redis.ResponseError):
                    connection.send_command(_INFO)
                    if not _prefix_in(connection.read_response()):
                        overtaken -= apart
            return _refuse(self, overtaken, commands, super()._execute_pipeline(connection, commands, False), raise_on_error)

        def execute(self, *args: Any, **options: Any) -> Any:
            with _true_errors(self.command_stack, self.connection_pool):
                return super().execute(*args, **options)

    class AsyncPipeline(_Watching, Once):
        async def immediate_execute_command(self, *args: Any, **options: Any) -> Any:
            if self._has_lost_watch():
                await self.reset()
                raise redis.WatchError(_LOST_WATCH)
            if self._needs_prefix(args[0]):
                self.connection_pool._verdict_prefix = _prefix_in(await super().immediate_execute_command(_INFO))
            return await super().immediate_execute_command(*args, **options)

        async def _execute_pipeline(self, connection: Any, commands: list[Any], raise_on_error: bool) -> Any:
            overtaken = _overtaken_reads(commands)
            if apart := _of_other_slots(overtaken, commands, connection.encoder):
                with suppress(redis.ResponseError):
                    await connection.send_command(_INFO)
                    if not _prefix_in(await connection.read_response()):
                        overtaken -= apart
            return _refuse(self, overtaken, commands, await super()._execute_pipeline(connection, commands, False), raise_on_error)

        async def execute(self, *args: Any, **options: Any) -> Any:
            with _true_errors(self.command_stack, self.connection_pool):
                return await super().execute(*args, **options)

    if issubclass(base, redis.client.Pipeline):
        return Pipeline
    return AsyncPipeline if issubclass(base, redis.asyncio.client.Pipeline) else Once


def _prefix_in(info: str | bytes) -> str:
    """Returns what `proxy --tag` puts before the keys, which then all have one slot."""
    found = re.search(r"^verdict_key_prefix:([^\r\n]+)", info.decode() if isinstance(info, bytes) else info, re.MULTILINE)
    return found[1] if found else ""


def _overtaken_reads(commands: list[Any]) -> set[int]:
    """Returns the places of the reads that come before a write, if a pipeline has been sent before. A read is made anew each time."""
    if not any(getattr(args[0], "id", "") for args, _ in commands):
        return set()
    reads = [str(args[0]).split()[0].lower() in _READS for args, _ in commands]
    last_write = max((i for i, read in enumerate(reads) if not read), default=0)
    return {i for i in range(last_write) if reads[i]}


def _of_other_slots(overtaken: set[int], commands: list[Any], encoder: Any) -> set[int]:
    """Returns those reads that share no slot with what follows, and so were promised no order. Any argument is taken for a key."""
    apart, later = set(), set[int]()
    for i in reversed(range(min(overtaken, default=len(commands)), len(commands))):
        name, *args = commands[i][0]
        words = str(name).encode().split() + [bytes(encoder.encode(arg)) for arg in args]
        slots = {slot_of(word) for word in words[1:]}
        upper = [word.upper() for word in words]
        is_keyless_script = any(word.startswith(b"EVAL") and count == b"0" for word, count in zip(upper, upper[2:]))
        of_all_slots = is_keyless_script or not _OF_ALL_SLOTS.isdisjoint(upper)
        if i in overtaken:
            if not of_all_slots and later.isdisjoint(slots):
                apart.add(i)
        elif of_all_slots:
            break
        else:
            later |= slots
    return apart


def _refuse(pipeline: Any, places: set[int], commands: list[Any], replies: list[Any], raise_on_error: bool) -> list[Any]:
    for i in places:
        replies[i] = redis.ResponseError(_OVERTAKEN)
    if raise_on_error:
        pipeline.raise_first_error(commands, replies)
    return replies


@contextmanager
def _true_errors(queued: list[Any], pool: Any) -> Iterator[None]:
    """Replaces the errors by which redis-py would hide that a transaction has run."""
    try:
        yield
    except redis.WatchError as e:  # also if the reply to EXEC is lost, and callers would then run the transaction again
        ids = [args[0].id for args, _ in queued if getattr(args[0], "id", "")]
        if ids and not str(e).startswith("Watched variable changed"):
            raise redis.ResponseError(f"UNKNOWN {ids[-1]}{getattr(pool, '_verdict_prefix', '')}") from e  # an EXEC has the last ID of its transaction
        raise
    except redis.ResponseError as e:
        if str(e).startswith("Wrong number of response items"):  # a copy's command was not queued, and EXEC gave an earlier copy's result
            raise redis.ResponseError("COMMITTED the transaction was executed, and its reply is lost") from e
        raise
