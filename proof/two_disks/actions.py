"""The steps of the rejoin model, with a second lost disk, and with the wait for all five that makes up for it."""

from z3 import And, Implies, Not, Or

from logic import Registry
from rejoin import actions as base

action = Registry([
    base.restart, base.vouch, base.become_trusted, base.enter_term, base.grant_vote, base.hear_leader, base.receive_entries,
    base.append, base.truncate, base.install_snapshot, base.take_tail, base.acknowledge, base.acknowledge_in_doubt,
    base.report_witness, base.answer_round, base.commit, base.admit, base.confirm_round,
])


@action
def lose_disk(s, r, term, vote, last_term, last_index):
    base.start_from_lost_disk(s, r, term, vote, last_term, last_index)
    if s.has_rule("two lost disks"):
        s.require(Not(s.three(lambda x: s.lost[x])))


@action
def campaign(s, r, term, parent):
    base.campaign(s, r, term, parent, 0, 0)


@action
def win_warm(s, c):
    base.win_warm(s, c)
    _note_lost_disks(s, c)


@action
def win_cold(s, c):
    """Count.Enough takes every voter until the grace period has run out, which it does not for two lost disks."""
    reaffirms = lambda r: s.grant[r] == c
    believed = lambda r: And(reaffirms(r), Or(s.trusted[r], s.vouched[r]))
    if s.has_rule("an election waits for all five"):
        s.require(Implies(s.two(lambda r: And(reaffirms(r), s.lost[r])), _needs_no_grace(s, reaffirms, believed)))
    base.win_cold(s, c)
    _note_lost_disks(s, c)


@action
def pass_cold_barrier(s, c, index):
    """So does Gate.safe. The rule that is marked is no line of code: it names a shortcut that was proposed, and is unsafe."""
    matches = lambda r: s.match[c, r] >= index
    backs = lambda r: Or(matches(r), s.seeker_held[c, r] >= index, s.seeker_witnessed[c, r] >= index)
    believed = lambda r: Or(matches(r), And(backs(r), s.seeker_vouched[c, r]))
    enough = _needs_no_grace(s, backs, believed)
    if not s.has_rule("a unanimous election does not end the wait for backers"):
        enough = Or(enough, And([s.voted[c, r] for r in s.replicas]))
    s.require(Implies(s.two(lambda r: And(backs(r), s.lost_at_barrier[c, r])), enough))
    base.pass_cold_barrier(s, c, index)


def _needs_no_grace(s, present, trusted_or_vouched):
    return Or(And([present(r) for r in s.replicas]), s.majority(0, trusted_or_vouched))


@action
def knock(s, r, c):
    base.knock(s, r, c)
    _note_lost_disks(s, c)


@action
def knock_late(s, c):
    base.knock_late(s, c)
    _note_lost_disks(s, c)


def _note_lost_disks(s, c):
    for r in s.replicas:
        s.lost_at_barrier[c, r] = s.lost[r]
