"""The steps of a group and of salvages. Each names the Go code that it models.

n is a voter and i an entry. s.has_rule marks a rule that examples.py takes out.
A command that is killed takes no further step, so that needs no action.
"""

from typing import Any

from z3 import And, Not, Or

from logic import Registry, at_least, choose
from salvage.state import MAJORITY, VOTERS

action = Registry()


@action
def propose(s: Any) -> None:
    s.proposed = s.proposed + 1


@action
def acknowledge(s: Any, n: Any, i: Any) -> None:
    s.require(i <= s.proposed, Not(s.is_frozen[n]))
    s.acknowledged[n, i] = True


def _commit(s: Any, i: Any) -> None:
    s.require(i > s.committed, at_least(MAJORITY, [s.acknowledged[n, i] for n in VOTERS]))
    s.committed = i


@action
def commit_write(s: Any, i: Any) -> None:
    """Machine.Write."""
    _commit(s, i)
    s.last_write = choose(s.seal == 0, i, s.last_write) if s.has_rule("a seal refuses writes") else i


@action
def commit_seal(s: Any, i: Any) -> None:
    """Node.Seal."""
    _commit(s, i)
    s.seal = choose(s.seal == 0, i, s.seal)


@action
def apply(s: Any, n: Any, i: Any) -> None:
    """A replica applies the log up to i. After a restart that may be less than before."""
    s.require(i <= s.committed)
    s.applied[n] = i


def _is_sealed(s: Any, n: Any) -> Any:
    return And(s.seal > 0, s.applied[n] >= s.seal)


@action
def read(s: Any, n: Any) -> None:
    """Replica.serve, for a read that begins now."""
    s.require(s.applied[n] >= s.committed)
    if s.has_rule("a seal refuses reads"):
        s.require(Not(_is_sealed(s, n)))
    s.was_read_after_copy = s.has_sealed_copy


@action
def copy_sealed(s: Any, n: Any) -> None:
    """Node.ExportSealed."""
    s.require(_is_sealed(s, n) if s.has_rule("the source has applied the seal") else s.seal > 0)
    s.has_sealed_copy, s.copy_index = True, s.applied[n]


@action
def name_gone(s: Any, n: Any) -> None:
    s.is_named_gone[n] = True


@action
def store_freeze(s: Any, n: Any) -> None:
    """frozenGroups.add."""
    s.freeze_is_stored[n] = True


@action
def freeze(s: Any, n: Any) -> None:
    """server.freeze, which then answers."""
    if s.has_rule("a freeze is durable"):
        s.require(s.freeze_is_stored[n])
    s.is_frozen[n] = s.has_confirmed[n] = True


@action
def restart(s: Any, n: Any) -> None:
    """node.Start."""
    s.is_frozen[n] = s.freeze_is_stored[n]


@action
def copy_frozen(s: Any) -> None:
    """server.salvage answers, and the copy is taken."""
    if s.has_rule("every survivor is frozen"):
        s.require(*[Or(s.is_named_gone[n], s.has_confirmed[n]) for n in VOTERS])
    s.proposed_before_copy = choose(s.has_frozen_copy, s.proposed_before_copy, s.proposed)
    s.has_frozen_copy = True
