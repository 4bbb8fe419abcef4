"""What holds of a request ID in every state. q is any request, r any replica, t any term and p any position.

Each promise holds in every later state too, so "has not taken effect" also means "never will".
"""

from z3 import And, Implies, Not, Or

from fate.state import ABSENT, CANCELLED, COMMITTED, HEAD, MAX_LEAD
from logic import Registry

invariant = Registry()


def is_executed(s):
    return s.executions > 0


@invariant
def replica_lags_the_log(s, r):
    return And(s.applied_term[r] <= s.applied_term[HEAD], s.time[r] <= s.top_time)


@invariant
def time_rises_within_a_history(s, r):
    same_history = s.first_term[r] == s.first_term[HEAD]
    return And(s.first_term[r] <= s.applied_term[r], Implies(same_history, s.time[r] <= s.time[HEAD]))


@invariant
def lead_shrinks_within_a_history(s, r):
    same_history = s.first_term[r] == s.first_term[HEAD]
    shrinks = And(s.lead(r) >= s.lead(HEAD), s.time[r] + s.lead(r) <= s.time[HEAD] + s.lead(HEAD))
    return And(s.narrowing[r] >= 0, Implies(same_history, shrinks))


@invariant
def table_is_true(s, r):
    return Or(
        s.outcome[r] == ABSENT,
        And(s.outcome[r] == COMMITTED, is_executed(s), s.position[r] == s.executed_position),
        And(s.outcome[r] == CANCELLED, s.cancelled),
    )


@invariant
def threshold_is_true(s, r):
    return Implies(s.is_below_threshold(r), s.cancelled)


@invariant
def decided_id_stays_known(s):
    """Its date is bounded by group time, which is what lets a recovery put the fence above it."""
    return Implies(Or(is_executed(s), s.cancelled), And(s.is_known(HEAD), s.date - MAX_LEAD <= s.top_time, s.since <= s.top_term))


@invariant
def replica_bounds_the_ids_that_it_lacks(s, r):
    """So a recovery from it need not fence off more than its own lead."""
    lacks = And(Or(is_executed(s), s.cancelled), s.first_term[r] == s.first_term[HEAD], Not(s.is_known(r)))
    return Implies(lacks, s.date <= s.top_time + s.lead(r))


@invariant
def replica_knows_closed_terms(s, r):
    return Implies(And(is_executed(s), s.executed_term < s.applied_term[r]), s.is_known(r))


@invariant
def attempt_stays_in_its_term(s, q, t):
    return And(
        Implies(s.appended[q, t], s.forwarded[q, t]),
        Implies(s.forwarded[q, t], And(s.since <= t, t <= s.top_term)),
        Implies(And(s.forwarded[q, t], s.is_failfast[q]), And(t > 0, t == s.attempt_term[q])),
    )


@invariant
def closed_term_is_over(s, t):
    return Implies(s.said_term_closed[t], t < s.applied_term[HEAD])


@invariant
def not_applied_has_a_reason(s, q):
    term = s.attempt_term[q]
    attempt_is_dead = And(s.is_failfast[q], Or(term == 0, s.said_term_closed[term]))
    return Implies(s.told_not_applied[q], Or(s.said_cancelled, attempt_is_dead))


# The promises.


@invariant
def at_most_once(s):
    """This counts executions that a recovery has lost."""
    return Or(s.executions == 0, s.executions == 1)


@invariant
def write_takes_effect_in_its_term(s):
    return Implies(is_executed(s), s.forwarded[s.executed_request, s.executed_term])


@invariant
def forwarded_id_is_never_ahead(s, q, t):
    """So no write passes through the log without an answer that lasts, to take effect behind later ones."""
    return Implies(And(s.forwarded[q, t], t >= s.first_term[HEAD], Not(s.is_part[q])), Not(s.is_ahead(HEAD)))


@invariant
def committed_is_true(s, p):
    """Every answer has the position of the one execution."""
    return Implies(s.said_committed[p], And(is_executed(s), p == s.executed_position))


@invariant
def term_closed_is_true(s, t):
    """No attempt that was fenced to that term or an earlier one takes effect, whichever request made it."""
    return Implies(s.said_term_closed[t], Not(And(is_executed(s), s.executed_term <= t)))


@invariant
def cancelled_is_true(s):
    return And(Implies(s.said_cancelled, s.cancelled), Implies(s.cancelled, Not(is_executed(s))))


@invariant
def not_applied_is_true(s, q):
    """The request takes no effect. Unless it is FAILFAST, whose caller answers for the others, no request under the ID does."""
    by_another = And(s.is_failfast[q], s.executed_request != q)
    return Implies(And(s.told_not_applied[q], is_executed(s)), by_another)
