"""redis-py opens the connections, with its URLs, TLS and logins. The package then reads and writes them itself, which is several times faster."""

from typing import Any

import redis
from redis.backoff import NoBackoff

from .wire import ErrorReply, Lost

GREETING = ("CLIENT", "SETINFO", "WON", "yes")  # so that each verdict says who won
FAILURES = (OSError, redis.RedisError)


def settings_of(connection: Any, retry: Any, url: str, timeout: float, options: dict[str, Any]) -> Any:
    """Returns a pool that only keeps the settings. `connection` is redis-py's module of that name, blocking or not, and `retry` its class."""

    class Parser(connection.DefaultParser):
        """Leaves an error as it is. redis-py would cut off its code."""

        @classmethod
        def parse_error(cls, response: str) -> redis.ResponseError:
            return redis.ResponseError(response)

    # As in from_url, the URL overrides the options, except for the class of the connections.
    options = options | {k: v for k, v in connection.parse_url(url).items() if k != "connection_class" or k not in options}
    options.update(socket_timeout=timeout, retry=retry(NoBackoff(), 0), encoding_errors="surrogateescape", parser_class=Parser)
    options["protocol"] = 2  # all that the package reads
    if int(redis.__version__.split(".")[0]) < 5:
        del options["protocol"]  # it knows no other
    return connection.ConnectionPool(decode_responses=True, **options)


def reply_for(failure: BaseException) -> ErrorReply | Lost:
    """Returns what the commands of a connection that has failed get. A refused login or greeting refuses them too."""
    if isinstance(failure, (redis.ResponseError, redis.AuthenticationError, redis.DataError)):
        return ErrorReply(str(failure))
    return Lost(str(failure) or type(failure).__name__)
