"""The steps of the rejoin model, with what replica/incarnation.go adds to them.

The model spreads the news of the replacement in fewer ways than the code, which can only add runs.
A list may travel as its digest. Its receiver has then taken it in before, or drops the message.
"""

from z3 import And, Implies, Or

from logic import Registry, choose
from rejoin import actions as base
from rejoin.state import NONE
from replacement.state import FROM_THE_START, NEW, OLD

action = Registry([
    base.restart, base.write_tombstone, base.vouch, base.become_trusted, base.enter_term,
    base.hear_leader, base.append, base.truncate, base.install_snapshot, base.take_tail, base.knock_late, base.admit,
    base.receive_entries, base.confirm_round,
])


@action
def lose_disk(s, r, term, vote, last_term, last_index):
    """The list of incarnations is lost with the disk. For the new process, this is also its first start."""
    base.lose_disk(s, r, term, vote, last_term, last_index)
    s.informed[r] = False


@action
def campaign(s, last_term, last_index, term, parent):
    """A candidate knows what the leader knew that appended its last entry.

    The list comes with every append, tail and chunk of a snapshot, and reaches the disk first.
    """
    base.campaign(s, last_term, last_index, term, parent, 0, 0)
    knows = And(s.has_rule("entries carry incarnations"), s.was_informed_by(parent, last_index))
    s.informed_at[s.now] = choose(knows, FROM_THE_START, 0)


@action
def learn(s, c):
    """Replica.learnIncarnations, at a candidate or a leader, and Ballot.Discard."""
    s.require(s.exists[c], c != NONE)
    s.informed_at[c] = choose(s.informed_at[c] == 0, s.now, s.informed_at[c])
    if s.has_rule("the old process's vote is discarded"):
        s.grant[OLD] = choose(s.grant[OLD] == c, NONE, s.grant[OLD])


@action
def grant_vote(s, r, c):
    """A candidate that counts an informed replica's vote has learnt from it."""
    _require_heard(s, r, c)
    if s.has_rule("votes carry incarnations"):
        s.require(Implies(s.informed[r], s.informed_at[c] > 0))
    base.grant_vote(s, r, c)


@action
def win_warm(s, c):
    base.win_warm(s, c)
    _inform_witnesses(s, c)


@action
def win_cold(s, c):
    base.win_cold(s, c)
    _inform_witnesses(s, c)


def _inform_witnesses(s, c):
    """Replica.reaffirm witnesses only if the list that came with the recount is durable."""
    for r in s.replicas:
        s.informed[r] = Or(s.informed[r], s.was_informed_by(c, s.rejoiner_witnessed[c, r]))


@action
def knock(s, r, c):
    _require_heard(s, r, c)
    s.require(s.informed_at[c] > 0 if r == NEW else True)
    base.knock(s, r, c)


@action
def acknowledge(s, r, c, index):
    _require_heard(s, r, c)
    base.acknowledge(s, r, c, index)


@action
def acknowledge_in_doubt(s, r, c, index):
    _require_heard(s, r, c)
    base.acknowledge_in_doubt(s, r, c, index)


@action
def report_witness(s, r, c):
    """Replica.witness waits until the list that came with the barrier is durable."""
    _require_heard(s, r, c)
    base.report_witness(s, r, c)
    if s.has_rule("witnesses store incarnations"):
        s.informed[r] = Or(s.informed[r], s.was_informed_by(c, s.witnessed[r].index))


@action
def answer_round(s, r, c, index):
    """For direct reads, the old process may answer after the leader has learnt of the new one.

    But the asker counts it only beside a row of the leader's with the same incarnations, from after the round began.
    """
    if r == OLD and s.has_rule("the old process is ignored"):
        s.require(Or(s.informed_at[c] == 0, index < s.informed_at[c]))
    base.answer_round(s, r, c, index)


def _require_heard(s, r, c):
    """Replica.fromCurrentIncarnation."""
    if r == OLD and s.has_rule("the old process is ignored"):
        s.require(s.informed_at[c] == 0)


@action
def commit(s, c, index):
    base.commit(s, c, index)
    _note_replacer(s, c)


@action
def pass_cold_barrier(s, c, index):
    base.pass_cold_barrier(s, c, index)
    _note_replacer(s, c)


def _note_replacer(s, c):
    is_earliest = Or(s.replacer == NONE, s.candidate_term[c] < s.candidate_term[s.replacer])
    s.replacer = choose(And(s.was_informed_by(c, s.safe_barrier[c]), is_earliest), c, s.replacer)
