"""Holds, confirms and releases seats. See ../README.md."""

import sys

from verdict import Outcome, Unknown, Verdict, new_id


def say(what: str, outcome: Outcome) -> None:
    print(f"{what}:", "pending" if isinstance(outcome, Unknown) else "yes" if outcome.won else "no")


v = Verdict(sys.argv[1])
section = new_id()  # a new one for each run
a1, a2 = f"{{{section}}}:1", f"{{{section}}}:2"
say("ann holds two seats", v.hold([a1, a2], "held:ann", 600_000))
say("bob holds the second", v.hold(a2, "held:bob", 600_000))
say("ann buys the first", v.confirm(a1, "held:ann", "sold:ann"))
say("ann lets the second go", v.release(a2, "held:ann"))
print("seats:", *(value or "free" for value in v.get(a1, a2)))
