"""What holds in every state."""

from typing import Any

from z3 import And, Implies, Not, Or

from logic import Registry
from sync_mark.state import NONE

invariant = Registry()


@invariant
def mark_is_of_the_last_run(s: Any) -> Any:
    return And(s.chains >= 0, Or(s.mark_chain == NONE, s.mark_chain == s.chains), s.spoken <= s.mark_end)


@invariant
def process_is_well_formed(s: Any) -> Any:
    return And(Implies(s.running, s.mark_end <= s.end), Implies(s.trusted, And(s.running, Not(s.is_lost))))


# The promise.


@invariant
def lost_disk_has_no_proof(s: Any) -> Any:
    return Implies(s.has_proof, Not(s.is_lost))
