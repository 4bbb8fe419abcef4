"""What holds in every state of a group, and why the promises follow.

r is any replica, a and b are any candidacies, k and j any changes of members, t any term and i any index.
An assumption is taken as given. An invariant is shown to hold at first, and after every step.
A lemma is shown to follow from the invariants and the lemmas above it.
The simulator checks some of these on the real code, under the same names.
"""

from z3 import And, Implies, Not, Or

from logic import Entry, Registry, at_least
from rejoin.state import FOUNDER, NONE

assumption, invariant, lemma = Registry(), Registry(), Registry()

# The members.


@assumption
def one_voter_changes_at_a_time(s, k):
    """replica.changed. A change that adds or removes a learner leaves the voters as they are."""
    return Not(at_least(2, [s.is_voter[k, r] != s.is_voter[k + 1, r] for r in s.replicas]))


@assumption
def three_voters_or_more(s, k):
    return at_least(3, [s.is_voter[k, r] for r in s.replicas])


@assumption
def voters_are_on_different_nodes(s, k):
    both_vote = lambda r, x: And(s.is_voter[k, r], s.is_voter[k, x])
    return And([Implies(both_vote(r, x), s.node[r] != s.node[x]) for r in s.replicas for x in range(r)])


# Words for the invariants.


def start_position(s, r):
    """Returns a position above every entry that existed when r started."""
    return Entry(s.top_term_at_start[r], s.start[r])


def will_hold(s, r, entry):
    """Says that r's log will be at least as new as entry whenever r is trusted."""
    return Or(s.peak[r] >= entry, s.witnessed[r] >= entry, start_position(s, r) >= entry)


def can_win_warm(s, b):
    """Says that b has, or may yet get, a majority of trusted votes. Once false, it stays false."""
    is_possible = lambda r: Or(s.voted_trusted[b, r], s.may_vote_for(b, r))
    return And(s.exists[b], s.majority(s.election_config[b], is_possible))


def can_win_cold(s, b):
    """Says that a majority of intact disks would reaffirm their votes for b now."""
    reaffirms = lambda r: And(s.grant[r] == b, Not(s.lost[r]))
    return And(s.exists[b], b != FOUNDER, s.majority(s.election_config[b], reaffirms))


def is_contender(s, b):
    return Or(s.won[b], can_win_warm(s, b), can_win_cold(s, b))


def keeps(s, r, entry):
    """Says that r's log has been as new as entry, or will be before its lost disk is made up for."""
    return Or(s.peak[r] >= entry, And(s.lost[r], start_position(s, r) >= entry))


def has_backed(s, a, r, index):
    """Says that r helped to make a's barrier at index safe."""
    return And(s.backs_intact(a, r, index), s.safe_entry[r] >= s.entry(a, index))


def covers(s, b, entry):
    """Says that b's log is as new as entry, unless another leader, of no later term, has lacked it first."""
    by_another = s.overwriter[entry.term, entry.index] != b
    return Or(s.candidate_last[b] >= entry, And(by_another, s.is_overwritten(entry, s.candidate_term[b])))


def warm_vote(s, b, r):
    return And(s.voted_trusted[b, r], can_win_warm(s, b))


def cold_vote(s, b, r):
    return And(s.won[b], Not(s.won_warm[b]), s.elector[b, r])


def keeps_vote(s, r, b):
    """Says that r cannot vote for a rival in b's term, nor follow a leader of an earlier one."""
    term = s.candidate_term[b]
    return Or(s.term[r] > term, And(s.term[r] == term, Or(s.vote[r] == b, s.peak[r].term == term)))


def lost_since(s, r, time):
    """Says that r has lost its disk, has started since time, and has not been admitted."""
    return And(s.lost[r], Not(s.admitted[r]), time < s.start[r])


def is_later(s, b, a):
    return s.candidate_term[b] > s.candidate_term[a]


def was_current_at(s, a, time):
    """Says that no leader of a later term than a's had been elected by time."""
    term = s.candidate_term[a]
    return Implies(term < s.top_term, time < s.won_at[s.successor[term]])


def is_committed(s, k):
    return And(0 <= k, k <= s.committed_changes)


def commit_position(s, k):
    """Returns the entry that committed change k, in the earliest term in which any did."""
    return s.entry(s.committer[k], s.change_index[s.committer[k], k])


# Bookkeeping: what is recorded lies in the past, and the ghosts mean what state.py says.


@invariant
def group_is_well_formed(s):
    founded = And(s.won[FOUNDER], s.candidate_term[FOUNDER] == 0, s.committer[0] == FOUNDER, s.won_at[FOUNDER] == 0)
    no_changes = And(s.logged_changes[FOUNDER] == 0, s.change_index[FOUNDER, 0] == 0)
    return And(s.now >= 2, s.committed_changes >= 0, founded, no_changes, s.candidate_last[FOUNDER] == Entry(0, 0))


@invariant
def replica_is_well_formed(s, r):
    exists = lambda entry: And(0 <= entry.term, entry.term <= s.top_term, entry.index < s.now)
    return And(
        exists(s.last[r]), exists(s.peak[r]), exists(s.witnessed[r]), exists(start_position(s, r)),
        0 < s.start[r], s.last[r].term <= s.term[r], s.peak[r].term <= s.term[r],
        Implies(s.peak[r].term == s.term[r], s.last[r] >= s.peak[r]),
        Implies(Not(s.trusted[r]), s.peak[r] >= s.last[r]),
        Implies(s.destroyed[r], And(Not(s.admitted[r]), s.grant[r] == NONE)),
    )


@invariant
def candidacy_is_well_formed(s, a):
    last, parent, config, changes = s.candidate_last[a], s.parent[a], s.election_config[a], s.inherited_changes[a]
    return Implies(s.exists[a], And(
        0 <= a, a < s.now, is_committed(s, config), config <= changes, changes <= config + 1,
        Implies(a != FOUNDER, And(
            s.won[parent], last.term == s.candidate_term[parent], 0 <= last.term, last.term < s.candidate_term[a],
            0 <= last.index, s.won_at[parent] <= last.index, last.index < a, s.won_at[s.committer[config]] < a,
            Not(s.holds_change(parent, last.index, changes + 1)),
        )),
    ))


@invariant
def leader_is_well_formed(s, a):
    indexes = [s.commit[a], s.latest_barrier[a], s.safe_barrier[a], s.confirmed_round[a]]
    return And(
        *[And(0 <= x, x < s.now, Implies(x > 0, s.is_leader(a))) for x in indexes],
        s.commit[a] <= s.safe_barrier[a],
        Implies(s.won[a], And(
            s.exists[a], s.candidate_term[a] <= s.top_term, a <= s.won_at[a], s.won_at[a] < s.now,
            s.election_config[a] <= s.config[a], s.inherited_changes[a] <= s.logged_changes[a],
            s.config[a] <= s.logged_changes[a], s.logged_changes[a] <= s.config[a] + 1,
            is_committed(s, s.config[a]), Not(is_later(s, s.committer[s.config[a]], a)),
        )),
    )


@invariant
def peer_is_well_formed(s, a, r):
    start, barrier = s.seeker_start[a, r], s.seeker_barrier[a, r]
    held, witnessed = s.seeker_held[a, r], s.seeker_witnessed[a, r]
    indexes = [s.match[a, r], s.answered_round[a, r], s.backed_intact[a, r], start, held, witnessed]
    return And(
        *[And(0 <= x, x < s.now, Implies(x > 0, s.is_leader(a))) for x in indexes],
        Implies(s.voted_trusted[a, r], And(s.exists[a], a != FOUNDER)),
        Implies(Or(held > 0, witnessed > 0), start > 0),
        Implies(start > 0, And(start < barrier, barrier <= s.latest_barrier[a])),
        Implies(s.is_current_seeker(a, r), And(Not(s.destroyed[r]), Implies(s.seeker_admitted[a, r], s.admitted[r]))),
    )


@invariant
def successor_is_a_later_leader(s, t):
    successor = s.successor[t]
    return Implies(And(0 <= t, t < s.top_term), And(s.won[successor], s.candidate_term[successor] > t))


@invariant
def successor_is_the_first(s, t, a):
    return Implies(And(0 <= t, s.won[a], t < s.candidate_term[a]), s.won_at[s.successor[t]] <= s.won_at[a])


@invariant
def start_follows_successor(s, t, r):
    return Implies(And(0 <= t, t < s.top_term_at_start[r]), s.won_at[s.successor[t]] < s.start[r])


@invariant
def overwriter_lacks_the_entry(s, t, i):
    leader = s.overwriter[t, i]
    return Implies(leader != NONE, And(s.won[leader], s.candidate_term[leader] > t, Entry(t, i) > s.candidate_last[leader]))


@invariant
def overwriter_is_the_earliest(s, t, i, a):
    lacks = And(s.is_leader(a), s.candidate_term[a] > t, Entry(t, i) > s.candidate_last[a])
    return Implies(lacks, s.is_overwritten(Entry(t, i), s.candidate_term[a]))


# One replica.


@invariant
def only_overwritten_entries_are_truncated(s, r, t, i):
    entry = Entry(t, i)
    return Implies(s.peak[r] >= entry, Or(s.last[r] >= entry, s.is_overwritten(entry, s.term[r])))


@invariant
def safe_entry_is_safe(s, r):
    entry, leader = s.safe_entry[r], s.safe_entry_leader[r]
    is_safe = And(entry.term == s.candidate_term[leader], 0 < entry.index, entry.index <= s.safe_barrier[leader])
    return Or(entry == Entry(0, 0), is_safe)


@invariant
def safe_entry_will_be_held(s, r):
    return will_hold(s, r, s.safe_entry[r])


@invariant
def lost_replica_is_in_doubt(s, r):
    on_lost_node = Or(s.destroyed[r], s.node[r] == s.lost_node)
    return Implies(s.lost[r], And(Not(s.trusted[r]), Not(s.vouched[r]), on_lost_node))


@invariant
def admitted_log_is_newer_than_start(s, r):
    """This is why a lost disk does no harm once its replica is trusted again."""
    return Implies(s.admitted[r], s.peak[r] >= start_position(s, r))


@invariant
def trusted_holds_what_it_witnessed(s, r):
    return Implies(s.trusted[r], And(s.admitted[r], s.peak[r] >= s.witnessed[r]))


@invariant
def grant_speaks_for_the_log(s, r, t, i):
    b, entry = s.grant[r], Entry(t, i)
    remembers = Or(s.term[r] > s.candidate_term[b], And(s.term[r] == s.candidate_term[b], s.vote[r] == b))
    unmended = And(s.peak[r].term < s.candidate_term[b], Implies(s.peak[r] >= entry, covers(s, b, entry)))
    return Implies(b != NONE, And(s.exists[b], remembers, unmended))


# Votes.


@invariant
def leader_has_electors(s, a):
    trusted = And([Implies(s.elector[a, r], s.voted_trusted[a, r]) for r in s.replicas])
    elected = s.majority(s.election_config[a], lambda r: s.elector[a, r])
    return Implies(s.won[a], And(elected, Implies(s.won_warm[a], trusted)))


@invariant
def vote_is_kept(s, a, r):
    """A vote that matters is remembered, unless its replica is still making up for a lost disk."""
    return And(
        Implies(warm_vote(s, a, r), Or(keeps_vote(s, r, a), lost_since(s, r, a))),
        Implies(cold_vote(s, a, r), Or(keeps_vote(s, r, a), lost_since(s, r, s.won_at[a]))),
    )


@invariant
def one_vote_a_term(s, a, b, r):
    matters = lambda c: Or(warm_vote(s, c, r), cold_vote(s, c, r))
    return Implies(And(s.candidate_term[a] == s.candidate_term[b], matters(a), matters(b)), a == b)


@invariant
def second_vote_comes_from_a_lost_disk(s, a, r):
    b = s.grant[r]
    return Implies(And(b != NONE, b != a, s.candidate_term[a] == s.candidate_term[b]), And(
        Implies(warm_vote(s, a, r), lost_since(s, r, a)),
        Implies(cold_vote(s, a, r), lost_since(s, r, s.won_at[a])),
    ))


# Acknowledgements.


@invariant
def acknowledgement_is_kept(s, a, r):
    kept = lambda index: Or(index == 0, keeps(s, r, s.entry(a, index)))
    return And(kept(s.match[a, r]), kept(s.seeker_held[a, r]))


@invariant
def backing_is_kept(s, a, r):
    return Implies(s.backed_intact[a, r] > 0, will_hold(s, r, s.entry(a, s.backed_intact[a, r])))


@invariant
def warm_vote_respects_answers(s, a, b, r, i):
    answered = And(i > 0, s.backs_intact(a, r, i))
    return Implies(And(answered, is_later(s, b, a), warm_vote(s, b, r)), covers(s, b, s.entry(a, i)))


@invariant
def elector_has_left_earlier_terms(s, a, b, r, i):
    """All that an elector told an earlier leader came before the election, and the winner has what it acknowledged."""
    match = s.match[a, r]
    answers = [match, s.backed_intact[a, r], s.answered_round[a, r]]
    return Implies(And(is_later(s, b, a), s.won[b], s.elector[b, r]), And(
        *[Or(x == 0, x < s.won_at[b]) for x in answers],
        Implies(And(0 < i, i <= match), covers(s, b, s.entry(a, i))),
    ))


@invariant
def seeker_breaks_only_votes_of_earlier_starts(s, a, b, r, i):
    held, start = s.seeker_held[a, r], s.seeker_start[a, r]
    after_election = And(s.won[b], s.elector[b, r], held >= s.won_at[b])
    lacked = And(0 < i, i <= held, Not(covers(s, b, s.entry(a, i))))
    breaks = And(held > 0, is_later(s, b, a), Or(lacked, after_election))
    return Implies(breaks, And(Implies(warm_vote(s, b, r), b < start), Implies(cold_vote(s, b, r), s.won_at[b] < start)))


# Barriers.


@invariant
def one_backer_at_most_is_lost(s, a, r):
    """Whoever backs the latest barrier had started when it was chosen, and only one disk was lost then."""
    was_lost, latest = s.node[r] == s.lost_node_at_barrier[a], s.latest_barrier[a]
    backs = And(latest > 0, Or(s.seeker_held[a, r] >= latest, s.seeker_witnessed[a, r] >= latest))
    return And(
        Implies(And(s.is_current_seeker(a, r), s.lost[r]), was_lost),
        Implies(backs, Or(was_lost, s.backed_intact[a, r] >= latest)),
    )


@invariant
def vouched_backer_is_intact(s, a, r):
    intact = Or(s.seeker_vouched[a, r], And(s.is_current_seeker(a, r), Not(s.lost[r]), Not(s.trusted[r])))
    backed = s.backed_intact[a, r]
    return Implies(intact, And(backed >= s.seeker_held[a, r], backed >= s.seeker_witnessed[a, r]))


@invariant
def safe_barrier_precedes_later_leaders(s, a):
    return Implies(s.safe_barrier[a] > 0, was_current_at(s, a, s.safe_barrier[a]))


@invariant
def safe_barrier_has_a_majority(s, a):
    config, barrier = s.safe_config[a], s.safe_barrier[a]
    return Implies(barrier > 0, And(
        s.election_config[a] <= config, config <= s.config[a],
        s.majority(config, lambda r: has_backed(s, a, r, barrier)),
        s.majority(config, lambda r: keeps(s, r, s.entry(a, barrier))),
    ))


@invariant
def later_leader_holds_safe_barrier(s, a, b):
    is_due = And(s.safe_barrier[a] > 0, s.won[b], is_later(s, b, a))
    return Implies(is_due, s.candidate_last[b] >= s.entry(a, s.safe_barrier[a]))


# Changes of members.


@invariant
def changes_are_logged_in_turn(s, a, k):
    index = s.change_index[a, k]
    committed_by_then = And(is_committed(s, k), Not(is_later(s, s.committer[k], a)))
    return Implies(And(s.won[a], k <= s.logged_changes[a]), And(
        s.won_at[a] <= index, index < s.now,
        Implies(k <= s.inherited_changes[a], index == s.won_at[a]),
        Implies(And(s.safe_barrier[a] > 0, k >= s.safe_config[a] + 2), s.safe_barrier[a] < index),
        Implies(And(k > s.config[a], s.is_leader(a), index <= s.commit[a]), committed_by_then),
    ))


@invariant
def change_has_a_majority(s, k):
    """A change is committed by the members from just before it."""
    leader = s.committer[k]
    index = s.change_index[leader, k]
    return Implies(And(k > 0, is_committed(s, k)), And(
        s.is_leader(leader), s.holds_change(leader, s.commit[leader], k),
        s.majority(k - 1, lambda r: And(s.match[leader, r] >= index, has_backed(s, leader, r, index))),
    ))


@invariant
def changes_commit_in_order(s, j, k):
    return Implies(And(0 <= j, j <= k, is_committed(s, k)), Not(is_later(s, s.committer[j], s.committer[k])))


@invariant
def members_are_committed_below_the_log(s, a):
    """A candidacy whose members come from a commit that its log falls short of gets no majority."""
    return Implies(Or(s.won[a], can_win_warm(s, a)), s.candidate_last[a] >= commit_position(s, s.election_config[a]))


@lemma
def safe_entry_is_not_overwritten(s, a, i):
    return Implies(And(0 < i, i <= s.safe_barrier[a]), s.overwriter[s.candidate_term[a], i] == NONE)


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
    holds = lambda r: Or(s.match[a, r] >= i, And(s.seeker_held[a, r] >= i, s.seeker_barrier[a, r] <= i))
    backed = And(s.majority(s.config[a], holds), s.majority(s.config[a], lambda r: s.backs_intact(a, r, i)))
    return Implies(And(s.is_leader(a), i > 0, backed), s.overwriter[s.candidate_term[a], i] == NONE)


# The promises.


@invariant
def one_leader_a_term(s, a, b):
    return Implies(And(s.won[a], s.won[b], s.candidate_term[a] == s.candidate_term[b]), a == b)


@invariant
def read_round_is_current(s, a, b):
    """No later leader had been elected when a confirmed round of reads began."""
    return Implies(And(s.confirmed_round[a] > 0, s.won[b], is_later(s, b, a)), s.confirmed_round[a] < s.won_at[b])


@lemma
def leader_completeness(s, a, b):
    """Every later leader began with a log at least as new as each committed entry."""
    return Implies(And(s.commit[a] > 0, s.won[b], is_later(s, b, a)), s.candidate_last[b] >= s.entry(a, s.commit[a]))
