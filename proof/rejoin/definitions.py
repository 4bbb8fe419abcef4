"""The words in which the invariants and lemmas are stated. r is a replica, and a and b are candidacies."""

from z3 import And, Implies, Not, Or

from logic import Entry
from rejoin.state import FOUNDER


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
    """Says that r gave b a trusted vote, and that it still matters."""
    return And(s.voted_trusted[b, r], can_win_warm(s, b))


def cold_vote(s, b, r):
    """Says that b won by a recount, in which r's disk was intact."""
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
