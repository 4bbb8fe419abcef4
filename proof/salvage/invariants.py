"""What holds in every state. n is any voter, and i any entry."""

from typing import Any

from z3 import And, Implies, Not, Or

from logic import Registry, at_least
from salvage.state import MAJORITY, VOTERS

invariant = Registry()


@invariant
def log_is_well_formed(s: Any, n: Any, i: Any) -> Any:
    return And(
        0 <= s.seal, s.seal <= s.committed, s.last_write <= s.committed, s.committed <= s.proposed,
        Implies(s.acknowledged[n, i], i <= s.proposed),
    )


@invariant
def seal_follows_every_write(s: Any) -> Any:
    return And(Implies(s.seal > 0, s.last_write < s.seal), Implies(s.has_sealed_copy, s.seal > 0))


@invariant
def freeze_lasts(s: Any, n: Any) -> Any:
    return Implies(s.has_confirmed[n], And(s.is_frozen[n], s.freeze_is_stored[n]))


@invariant
def survivor_acknowledges_nothing_later(s: Any, n: Any, i: Any) -> Any:
    is_survivor = And(Or([n == voter for voter in VOTERS]), Not(s.is_named_gone[n]))
    is_earlier = Implies(s.acknowledged[n, i], i <= s.proposed_before_copy)
    return Implies(And(s.has_frozen_copy, is_survivor), And(s.has_confirmed[n], is_earlier))


# The promises.


@invariant
def sealed_copy_has_every_write(s: Any) -> Any:
    """That includes any that the group commits later, whichever nodes run."""
    return Implies(s.has_sealed_copy, s.last_write <= s.copy_index)


@invariant
def sealed_group_is_not_read_after_its_copy(s: Any) -> Any:
    return Not(s.was_read_after_copy)


@invariant
def later_commit_needs_a_majority_named_gone(s: Any) -> Any:
    has_gone_on = And(s.has_frozen_copy, s.committed > s.proposed_before_copy)
    return Implies(has_gone_on, at_least(MAJORITY, [s.is_named_gone[n] for n in VOTERS]))
