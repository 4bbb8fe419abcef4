"""The invariants of the rejoin model. The two that speak of the one lost disk are stated again, for two."""

from z3 import And, Implies, Not, Or

from logic import Registry
from rejoin import invariants

_OF_ONE_DISK = (invariants.lost_replica_is_in_doubt, invariants.one_backer_at_most_is_lost)

invariant = Registry(x for x in invariants.invariant if x not in _OF_ONE_DISK)


@invariant
def members_are_fixed(s, a):
    return And(s.committed_changes == 0, s.inherited_changes[a] == 0, s.logged_changes[a] == 0)


@invariant
def two_disks_at_most_are_lost(s, a):
    return And(Not(s.three(lambda r: s.lost[r])), Not(s.three(lambda r: s.lost_at_barrier[a, r])))


@invariant
def lost_replica_is_in_doubt(s, r):
    return Implies(s.lost[r], And(Not(s.trusted[r]), Not(s.vouched[r])))


@invariant
def backer_is_intact_unless_lost_at_barrier(s, a, r):
    was_lost, latest = s.lost_at_barrier[a, r], s.latest_barrier[a]
    backs = And(latest > 0, Or(s.rejoiner_held[a, r] >= latest, s.rejoiner_witnessed[a, r] >= latest))
    return And(
        Implies(And(s.is_current_seeker(a, r), s.lost[r]), was_lost),
        Implies(backs, Or(was_lost, s.backed_intact[a, r] >= latest)),
    )


@invariant
def two_lost_disks_are_recent(s, r):
    return Implies(And(s.two(s.hides_loss), s.hides_loss(r)), Not(s.overdue[s.start[r]]))


@invariant
def two_lost_backers_are_recent(s, a, r):
    latest = s.latest_barrier[a]
    backs = And(latest > 0, Or(s.rejoiner_held[a, r] >= latest, s.rejoiner_witnessed[a, r] >= latest))
    counts, start = Or(backs, s.is_current_seeker(a, r)), s.rejoiner_start[a, r]
    one_of_two = And(s.two(lambda x: s.hidden_at_barrier[a, x]), s.hidden_at_barrier[a, r])
    return And(
        Implies(And(one_of_two, counts), Not(s.overdue[start])),
        Implies(And(s.lost_at_barrier[a, r], counts), Or(s.hidden_at_barrier[a, r], s.blank[start])),
    )
