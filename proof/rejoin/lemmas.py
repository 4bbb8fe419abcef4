"""What follows from the invariants. Each lemma is proved from them and from the lemmas above it.

r is any replica, a and b are any candidacies, k is any change of members, and i any index.
"""

from z3 import And, Implies, Not, Or

from logic import Registry
from rejoin.definitions import (
    can_win_cold, can_win_warm, commit_position, is_committed, is_contender, is_later, was_current_at,
)
from rejoin.state import NONE

lemma = Registry()


@lemma
def safe_entry_is_not_overwritten(s, a, i):
    return Implies(And(0 < i, i <= s.safe_barrier[a]), s.overwriter[s.candidate_term[a], i] == NONE)


@lemma
def trusted_replica_refuses_older_candidacies(s, b, r):
    """So no two starts give one candidacy a trusted vote, which a recount could not tell apart."""
    can_vote = And(s.trusted[r], s.peak[r] >= s.received[r])
    return Implies(And(can_vote, s.exists[b], 0 < b, b < s.start[r]), s.last[r] > s.candidate_last[b])


@lemma
def contender_holds_its_members(s, b):
    return Implies(is_contender(s, b), s.candidate_last[b] >= commit_position(s, s.election_config[b]))


@lemma
def contender_holds_earlier_changes(s, b, k):
    """Proved by induction on b's term. It keeps the members of any two that matter within one change."""
    earlier = And(is_committed(s, k), is_later(s, b, s.committer[k]))
    return Implies(And(earlier, is_contender(s, b)), k <= s.inherited_changes[b])


@lemma
def contender_holds_safe_barrier(s, a, b):
    is_due = And(s.safe_barrier[a] > 0, is_contender(s, b), is_later(s, b, a))
    return Implies(is_due, s.candidate_last[b] >= s.entry(a, s.safe_barrier[a]))


@lemma
def safe_barrier_defeats_older_candidacies(s, a, b):
    """So the votes that an admitted replica has forgotten no longer matter."""
    return Implies(And(0 < b, b < s.safe_barrier[a], is_later(s, b, a)), Not(can_win_warm(s, b)))


@lemma
def rivals_have_close_members(s, a, b):
    rivals = And(is_contender(s, a), is_contender(s, b), s.candidate_term[a] == s.candidate_term[b])
    return Implies(rivals, s.election_config[a] <= s.election_config[b] + 1)


@lemma
def leader_has_no_rival(s, a, b):
    has_votes = Or(can_win_cold(s, b), And(s.exists[b], s.majority(s.election_config[b], lambda r: s.voted_trusted[b, r])))
    return Implies(And(s.won[a], has_votes, s.candidate_term[a] == s.candidate_term[b]), a == b)


@lemma
def majority_answers_only_the_current_leader(s, a, i):
    answered = lambda r: Or(s.backs_intact(a, r, i), s.answered_round[a, r] >= i)
    return Implies(And(s.is_leader(a), i > 0, s.majority(s.config[a], answered)), was_current_at(s, a, i))


@lemma
def backed_entry_is_not_overwritten(s, a, i):
    """A leader may commit an entry, or pass a barrier, long after its successors were elected."""
    holds = lambda r: Or(s.match[a, r] >= i, And(s.rejoiner_held[a, r] >= i, s.rejoiner_barrier[a, r] <= i))
    backed = And(s.majority(s.config[a], holds), s.majority(s.config[a], lambda r: s.backs_intact(a, r, i)))
    return Implies(And(s.is_leader(a), i > 0, backed), s.overwriter[s.candidate_term[a], i] == NONE)


# A promise.


@lemma
def leader_completeness(s, a, b):
    """Every later leader began with a log at least as new as each committed entry."""
    return Implies(And(s.commit[a] > 0, s.won[b], is_later(s, b, a)), s.candidate_last[b] >= s.entry(a, s.commit[a]))
