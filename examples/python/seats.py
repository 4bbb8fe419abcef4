"""Holds, confirms and releases seats with redis-py.

    python3 seats.py 127.0.0.1:7400,127.0.0.1:7401,127.0.0.1:7402
"""

import os
import random
import sys
import time
import uuid

import redis

HOLD_MS = 600_000


def request_id():
    """Returns a UUIDv7. Python 3.14 has this as uuid.uuid7."""
    b = bytearray((time.time_ns() // 1_000_000).to_bytes(6, "big") + os.urandom(10))
    b[6], b[8] = 0x70 | b[6] & 0x0F, 0x80 | b[8] & 0x3F
    return str(uuid.UUID(bytes=bytes(b)))


class Unknown(Exception):
    """The write may or may not take effect. Send it again with this ID, or CANCEL it."""


class Seats:
    def __init__(self, addrs):
        self.nodes = [redis.Redis.from_url(f"redis://{a}", socket_timeout=1, decode_responses=True) for a in addrs]
        self.turn = random.randrange(len(addrs))

    def ask(self, *command):
        """Tries one node after another until one knows. Returns None if time runs out."""
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            turn = self.turn
            try:
                reply = self.nodes[turn % len(self.nodes)].execute_command(*command)
                if command[0] != "REQ" or reply[0] != "unknown":
                    return reply
            except (redis.ConnectionError, redis.TimeoutError):
                pass
            except redis.ResponseError as e:
                if not str(e).startswith(("REFUSED", "NOTREADY")):
                    raise
            if self.turn == turn:  # unless another thread has moved on already
                self.turn = turn + 1
            time.sleep(random.uniform(0, 0.1))
        return None

    def write(self, *command, id=None):
        """Returns whether the write got its way. Every attempt has the same ID."""
        id = id or request_id()
        verdict = self.ask("REQ", id, *command)
        if verdict is None:
            raise Unknown(id)
        if verdict[:2] == ["not-applied", "no-room"]:  # nothing was changed, and the ID is void
            raise redis.ResponseError("OOM no room for more outcomes; try later, with a new ID")
        if verdict[0] == "not-applied":  # somebody has cancelled the ID
            return False
        if isinstance(result := verdict[5], Exception):  # such as OOM; nothing was changed
            raise result
        return result in ("OK", 1)

    def hold(self, seats, buyer):
        pairs = [word for seat in seats for word in (seat, f"held:{buyer}")]
        return self.write("MSETEX", len(seats), *pairs, "NX", "PX", HOLD_MS)

    def confirm(self, seat, buyer):
        return self.write("SET", seat, f"sold:{buyer}", "IFEQ", f"held:{buyer}")

    def release(self, seat, buyer):
        return self.write("DELIFEQ", seat, f"held:{buyer}")

    def look(self, seats):
        values = self.ask("MGET", *seats)
        if values is None:
            raise TimeoutError("no node could serve the read")
        return [value or "free" for value in values]


if __name__ == "__main__":
    seats = Seats(sys.argv[1].split(",") if len(sys.argv) > 1 else ["127.0.0.1:7400"])
    section = request_id()  # a new one for each run
    a1, a2 = f"{{{section}}}:1", f"{{{section}}}:2"
    print("ann holds two seats:", "yes" if seats.hold([a1, a2], "ann") else "no")
    print("bob holds the second:", "yes" if seats.hold([a2], "bob") else "no")
    print("ann buys the first:", "yes" if seats.confirm(a1, "ann") else "no")
    print("ann lets the second go:", "yes" if seats.release(a2, "ann") else "no")
    print("seats:", *seats.look([a1, a2]))
