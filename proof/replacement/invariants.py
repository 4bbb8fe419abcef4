"""Every invariant and lemma of the rejoin model, and those that it takes to keep them with two processes.

The idea: one position in the log, the replacement, divides the two. The old process counts only
before it, the new one only after it, and a majority of the other voters stands between them.
"""

from z3 import And, Distinct, If, Implies, Not, Or

from logic import Registry
from rejoin import invariants, lemmas
from rejoin.definitions import covers, has_backed, is_contender, is_later, keeps
from rejoin.state import FOUNDER, NONE
from replacement.state import NEW, OLD

assumption, invariant, lemma = Registry(), Registry(invariants.invariant), Registry([lemmas.safe_entry_is_not_overwritten])


@assumption
def only_the_two_processes_share_a_node(s):
    return And(s.node[OLD] == s.node[NEW], Distinct([s.node[r] for r in s.replicas if r != OLD]))


def is_replaced(s):
    return s.replacer != NONE


def replacement(s):
    return s.entry(s.replacer, s.informed_at[s.replacer])


def old_answers(s, a):
    return [table[a, OLD] for table in (s.match, s.rejoiner_held, s.rejoiner_witnessed, s.backed_intact, s.answered_round)]


@invariant
def members_are_fixed(s, a):
    return And(s.committed_changes == 0, s.inherited_changes[a] == 0, s.logged_changes[a] == 0)


@invariant
def news_is_well_formed(s, a):
    since, knock = s.informed_at[a], s.rejoiner_barrier[a, NEW]
    parent_knew = s.was_informed_by(s.parent[a], s.candidate_last[a].index)
    return And(
        0 <= since, since < s.now, Implies(since > 0, And(s.exists[a], a != FOUNDER)),
        Implies(And(s.exists[a], a != FOUNDER, parent_knew), s.began_informed(a)),
        Implies(s.rejoiner_start[a, NEW] > 0, s.was_informed_by(a, knock)),
    )


@invariant
def informed_leader_ignores_old_process(s, a):
    since = s.informed_at[a]
    voted = Or(s.voted_trusted[a, OLD], And(s.won[a], s.elector[a, OLD]))
    return And(
        Implies(since > 0, And(s.grant[OLD] != a, *[x < since for x in old_answers(s, a)])),
        Implies(s.began_informed(a), Not(voted)),
    )


@invariant
def replacement_has_a_majority_of_others(s):
    leader, index = s.replacer, replacement(s).index
    backed = s.majority(0, lambda r: has_backed(s, leader, r, index) if r in s.others else False)
    return Implies(is_replaced(s), And(s.was_informed_by(leader, s.safe_barrier[leader]), backed))


@invariant
def replacer_is_the_earliest(s, a):
    return Implies(s.was_informed_by(a, s.safe_barrier[a]), And(is_replaced(s), Not(is_later(s, s.replacer, a))))


@invariant
def new_process_counts_only_after_replacement(s, a):
    has_rejoined = Or(s.admitted[NEW], Not(s.lost[NEW]))
    voted = Or(s.voted_trusted[a, NEW], And(s.is_leader(a), s.elector[a, NEW]))
    answered = Or(s.backs_intact(a, NEW, 1), s.answered_round[a, NEW] > 0)
    return And(
        Implies(has_rejoined, And(is_replaced(s), s.peak[NEW] >= replacement(s))),
        Implies(voted, And(is_replaced(s), s.candidate_last[a] >= replacement(s))),
        Implies(answered, And(is_replaced(s), Not(is_later(s, s.replacer, a)))),
    )


@invariant
def safe_barrier_is_held_by_the_right_process(s, a):
    barrier = s.safe_barrier[a]
    held_without = lambda process: s.majority(0, lambda r: keeps(s, r, s.entry(a, barrier)) if r != process else False)
    return Implies(barrier > 0, If(s.was_informed_by(a, barrier), held_without(OLD), held_without(NEW)))


@invariant
def old_safe_entry_was_answered(s):
    return Or(s.safe_entry[OLD].index == 0, s.backs_intact(s.safe_entry_leader[OLD], OLD, s.safe_entry[OLD].index))


@invariant
def witness_knows_of_replacement(s, a, r):
    """A witness lacks the entry that would tell it. If it loses its disk, it rejoins by a newer one."""
    backed, b = s.backed_intact[a, r], s.grant[r]
    must_know = And(s.was_informed_by(a, backed), Not(keeps(s, r, s.entry(a, backed))))
    return Implies(must_know, And(s.informed[r], Implies(And(b != NONE, is_later(s, b, a)), s.informed_at[b] > 0)))


@invariant
def witness_does_not_elect_with_old_process(s, a, b, r, i):
    together = And(s.won[b], s.elector[b, OLD], s.elector[b, r], is_later(s, b, a))
    return Implies(And(together, s.was_informed_by(a, i), i <= s.backed_intact[a, r]), covers(s, b, s.entry(a, i)))


@lemma
def log_past_replacement_is_informed(s, b):
    """Proved by induction on b's term."""
    return Implies(And(is_replaced(s), s.exists[b], s.candidate_last[b] >= replacement(s)), s.began_informed(b))


@lemma
def later_contender_is_informed(s, b):
    is_due = And(is_replaced(s), is_contender(s, b), is_later(s, b, s.replacer))
    return Implies(is_due, And(s.began_informed(b), s.candidate_last[b] >= replacement(s)))


@lemma
def old_process_counts_only_before_replacement(s, a):
    return Implies(is_replaced(s), And([Or(x == 0, replacement(s) > s.entry(a, x)) for x in old_answers(s, a)]))


lemma += [x for x in lemmas.lemma if x not in lemma]
