"""The waiting room. Only so many visitors shop at once, and the others stand in line."""

from verdict import Committed, Unavailable, Verdict

LINE = "{gig:room}:line"  # visitors, by their number of arrival
INSIDE = "{gig:room}:inside"  # by when their turn ends
SEEN = "{gig:room}:seen"  # all of those, by when they count as gone
ARRIVALS = "{gig:room}:arrivals"

TURN_MS = 15 * 60_000

# Each visit drops some who have gone and admits some who are due, so no other process has to.
VISIT = """
local line, inside, seen, arrivals = unpack(KEYS)
local visitor, capacity, patience, turn = ARGV[1], tonumber(ARGV[2]), tonumber(ARGV[3]), tonumber(ARGV[4])
local time = redis.call('TIME')
local now = time[1] * 1000 + math.floor(time[2] / 1000)

redis.call('ZADD', seen, now + patience, visitor)
for _, gone in ipairs(redis.call('ZRANGEBYSCORE', seen, 0, now, 'LIMIT', 0, 20)) do
  redis.call('ZREM', seen, gone)
  redis.call('ZREM', line, gone)
  redis.call('ZREM', inside, gone)
end
redis.call('ZREMRANGEBYSCORE', inside, 0, now)

if not redis.call('ZSCORE', inside, visitor) and not redis.call('ZSCORE', line, visitor) then
  redis.call('ZADD', line, redis.call('INCR', arrivals), visitor)
end
for _ = 1, math.min(20, capacity - redis.call('ZCARD', inside), redis.call('ZCARD', line)) do
  redis.call('ZADD', inside, now + turn, redis.call('ZPOPMIN', line)[1])
end
return (redis.call('ZRANK', line, visitor) or -1) + 1
"""

LEAVE = "for _, set in ipairs(KEYS) do redis.call('ZREM', set, ARGV[1]) end return 1"


class Room:
    """A visitor who loads no page for `patience_ms` has gone, and no longer counts."""

    def __init__(self, v: Verdict, capacity: int, patience_ms: int) -> None:
        self.v, self.capacity, self.patience_ms = v, capacity, patience_ms

    def visit(self, visitor: str) -> int:
        """Returns her place in line, from 1, or 0 if she may shop."""
        return self._run(VISIT, 4, LINE, INSIDE, SEEN, ARRIVALS, visitor, self.capacity, self.patience_ms, TURN_MS)

    def leave(self, visitor: str) -> None:
        self._run(LEAVE, 3, LINE, INSIDE, SEEN, visitor)

    def _run(self, *script: str | int) -> int:
        outcome = self.v.write("EVAL", *script)
        if not isinstance(outcome, Committed) or outcome.error:
            raise Unavailable(str(outcome))  # both scripts are safe to run again
        return outcome.result
