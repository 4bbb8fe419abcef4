"""What holds in every state. n is any node, g any generation, and r any replica."""

from typing import Any

from z3 import And, Implies, Not, Or

from generations.state import NONE
from logic import Registry

invariant = Registry()


def serves(s: Any, g: Any) -> Any:
    return Or(g == 0, s.was_published[g])


def is_committed(s: Any, g: Any) -> Any:
    return Or(serves(s, g), s.was_begun[g])


@invariant
def generation_is_well_formed(s: Any, g: Any) -> Any:
    return And(
        s.generation >= 0,
        Implies(s.was_begun[g], And(0 < g, g <= s.generation, g % 2 == 1)),
        Implies(s.was_published[g], And(0 < g, g <= s.generation, g % 2 == 0)),
        Implies(s.source[g] != NONE, s.was_begun[g]),
    )


@invariant
def node_is_well_formed(s: Any, n: Any) -> Any:
    r = s.replica[n]
    return And(
        s.start[n] >= 0, is_committed(s, s.stored[n]), is_committed(s, s.known[n]), s.stored[n] <= s.known[n],
        Or(r == NONE, And(r % 2 == 0, r <= s.stored[n] + 1)),
    )


@invariant
def order_is_carried_out_once(s: Any, n: Any, g: Any) -> Any:
    is_spent = Or(s.ordered[g, n] < s.start[n], s.known[n] > g, And(s.known[n] == g, s.replica[n] == g + 1))
    return And(
        s.reported[g, n] <= s.start[n], s.ordered[g, n] <= s.start[n],
        Implies(s.ordered[g, n] != NONE, s.source[g] != NONE),
        Implies(s.bootstrapped[g, n], And(s.ordered[g, n] != NONE, is_spent)),
    )


# The promises.


@invariant
def published_at_full_strength(s: Any, n: Any, g: Any) -> Any:
    return Implies(And(s.was_published[g + 1], s.ordered[g, n] != NONE), s.bootstrapped[g, n])


@invariant
def unfinished_recovery_has_no_effect(s: Any, g: Any, r: Any) -> Any:
    """Only a replica of a published generation ever votes or answers. So to begin again loses no write."""
    return Implies(s.sent[g, r], And(g == r, serves(s, r)))


@invariant
def generation_has_one_source(s: Any, n: Any) -> Any:
    return Implies(And(s.replica[n] != NONE, s.base[n] != NONE), s.base[n] == s.source[s.replica[n] - 1])


@invariant
def survivor_never_goes_back(s: Any, n: Any, g: Any) -> Any:
    """A node that has reported runs no earlier replica again, unless it loses its disk."""
    return Implies(s.kept_disk[g, n], s.stored[n] >= g)


@invariant
def no_data_is_deleted(s: Any, n: Any, r: Any) -> Any:
    return Implies(s.held[n, r], And(r != NONE, Or(s.replica[n] == r, s.retired[n, r])))


@invariant
def generations_never_mix(s: Any) -> Any:
    return Not(s.mixed)


@invariant
def serving_replica_is_never_bootstrapped_again(s: Any) -> Any:
    """It would have forgotten its writes, and not be blank."""
    return Not(s.bootstrapped_again)


@invariant
def no_recovery_undoes_one_that_it_did_not_see(s: Any) -> Any:
    return Not(s.surprised)
