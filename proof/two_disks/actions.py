"""The steps of the rejoin model, with a second lost disk, and with the wait for all five that makes up for it."""

from z3 import And, Implies, Not, Or

from logic import Registry
from rejoin import actions as base

action = Registry([
    base.vouch, base.become_trusted, base.enter_term, base.grant_vote, base.hear_leader, base.receive_entries,
    base.append, base.truncate, base.install_snapshot, base.take_tail, base.acknowledge, base.acknowledge_in_doubt,
    base.report_witness, base.answer_round, base.commit, base.admit, base.confirm_round,
])


@action
def restart(s, r):
    base.restart(s, r)
    _all_five_answer_in_time(s)


@action
def lose_disk(s, r, term, vote, last_term, last_index):
    base.start_from_lost_disk(s, r, term, vote, last_term, last_index)
    if s.has_rule("two lost disks"):
        s.require(Not(s.three(lambda x: s.lost[x])))
    _all_five_answer_in_time(s)


def _all_five_answer_in_time(s):
    """The fault model's condition for two lost disks."""
    if s.has_rule("all five answer within the grace period"):
        s.require(*[Implies(And(s.two(s.hides_loss), s.hides_loss(r)), Not(s.overdue[s.start[r]])) for r in s.replicas])


@action
def campaign(s, last_term, last_index, term, parent):
    base.campaign(s, last_term, last_index, term, parent, 0, 0)


@action
def win_warm(s, c):
    base.win_warm(s, c)
    _note_lost_disks(s, c)


@action
def win_cold(s, c):
    """Wait.Enough. Four voters need a wait that is over, and one of them at most may be a recent start."""
    reaffirms = lambda r: s.grant[r] == c
    believed = lambda r: And(reaffirms(r), Or(s.trusted[r], s.vouched[r]))
    recent = lambda r: And(Not(s.trusted[r]), Not(s.overdue[s.start[r]]))
    blank = lambda r: And(Not(s.trusted[r]), s.blank[s.start[r]])
    if s.has_rule("a candidate's wait speaks for one recent start"):
        s.require(Or(_needs_no_grace(s, reaffirms, believed), _four_with_one_recent(s, reaffirms, recent, blank)))
    base.win_cold(s, c)
    _note_lost_disks(s, c)


@action
def pass_cold_barrier(s, c, index):
    """Gate.backedByElectors and Gate.backedByOldStarts. Each counts one recent start, by the election's wait or by the leader's.

    The last two rules that are marked are no lines of code: they name shortcuts that were proposed, and are unsafe.
    """
    matches = lambda r: s.match[c, r] >= index
    backs = lambda r: Or(matches(r), s.rejoiner_held[c, r] >= index, s.rejoiner_witnessed[c, r] >= index)
    believed = lambda r: Or(matches(r), And(backs(r), s.rejoiner_vouched[c, r]))
    recent = lambda r: And(Not(matches(r)), Not(s.overdue[s.rejoiner_start[c, r]]))
    blank = lambda r: And(Not(matches(r)), s.blank[s.rejoiner_start[c, r]])
    enough = Or(_needs_no_grace(s, backs, believed), _four_with_one_recent(s, backs, recent, blank))
    if not s.has_rule("a leader's wait speaks for one recent start"):
        enough = True
    if not s.has_rule("a unanimous election does not end the wait for backers"):
        enough = Or(enough, And([s.voted[c, r] for r in s.replicas]))
    if not s.has_rule("new starts do not inherit the backing of an election"):
        enough = Or(enough, And([Or(backs(r), s.rejoiner_witnessed[c, r] == s.won_at[c]) for r in s.replicas]))
    s.require(enough)
    base.pass_cold_barrier(s, c, index)


def _needs_no_grace(s, present, trusted_or_vouched):
    return Or(And([present(r) for r in s.replicas]), s.majority(0, trusted_or_vouched))


def _four_with_one_recent(s, answers, recent, blank):
    """Leaves out blank starts, and all recent ones but one. It does not ask that any wait is over, which only forbids more."""
    present = lambda r: And(answers(r), Not(blank(r))) if s.has_rule("a blank voter does not end the wait") else answers(r)
    return And(s.larger_quorum(0, present), s.three(lambda r: And(present(r), Not(recent(r)))))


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
        s.lost_at_barrier[c, r], s.hidden_at_barrier[c, r] = s.lost[r], s.hides_loss(r)
