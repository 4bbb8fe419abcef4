"""For each rule about outcomes, a run that breaks a promise without it."""

import runs
from fate.invariants import at_most_once, forwarded_id_is_never_ahead, not_applied_is_true, term_closed_is_true
from fate.model import Fate
from fate.state import HEAD, MAX_LEAD
from logic import Table, term_of

examples = runs.Examples("fate")

FAILFAST, RESENDABLE, CANCEL, UNSENT, PART = 1, 2, 3, 4, 5  # requests
FOLLOWER = 1
NOW = 1_000_000


class Request(runs.Run):
    """A run in term 1, in which a follower has caught up."""

    def __init__(self, without, date=NOW, since=0, brief=False):
        super().__init__(Fate(without))
        self.s.date, self.s.since, self.s.is_brief = term_of(date), term_of(since), term_of(brief)
        self.s.is_part = Table(lambda q: q.as_long() == PART)
        self.s.is_failfast = Table(lambda q: q.as_long() in (FAILFAST, UNSENT))
        self.s.is_cancel = Table(lambda q: q.as_long() == CANCEL)
        self.begin_term(1)
        self.catch_up(FOLLOWER)

    def begin_term(self, term):
        self.begin_entry(term, NOW, 0)

    def propose(self, q, term):
        self.forward(q, term, HEAD)
        self.take(q, term, term)

    def write(self, q, term):
        self.propose(q, term)
        self.apply_write(q)

    def deny(self, q, r, term):
        self.say_term_closed(r, term)
        self.conclude_term_closed(q)


@examples.counterexample("a later entry has been applied")
def new_leader_commits_what_it_inherited(without):
    g = Request(without)
    g.propose(FAILFAST, 1)
    g.deny(FAILFAST, FOLLOWER, 1)
    g.apply_write(FAILFAST)
    return g, not_applied_is_true(g.s, FAILFAST)


@examples.counterexample("attempts are fenced")
def late_forward(without):
    g = Request(without)
    g.forward(FAILFAST, 1, HEAD)
    g.begin_term(2)
    g.deny(FAILFAST, HEAD, 1)
    g.take(FAILFAST, 1, 2)
    g.apply_write(FAILFAST)
    return g, not_applied_is_true(g.s, FAILFAST)


@examples.counterexample("FAILFAST is forwarded in one term")
def second_attempt(without):
    """The origin has heard of term 2, and then goes back to the leader of term 1."""
    g = Request(without)
    g.propose(FAILFAST, 2)
    g.forward(FAILFAST, 1, HEAD)
    g.begin_term(2)
    g.deny(FAILFAST, HEAD, 1)
    g.apply_write(FAILFAST)
    return g, not_applied_is_true(g.s, FAILFAST)


@examples.counterexample("only FAILFAST is told term-closed")
def attempt_at_another_node(without):
    g = Request(without)
    g.forward(RESENDABLE, 1, HEAD)
    g.propose(FAILFAST, 2)
    g.begin_term(2)
    g.deny(RESENDABLE, HEAD, 1)
    g.apply_write(FAILFAST)
    return g, not_applied_is_true(g.s, RESENDABLE)


@examples.counterexample("the table absorbs a repeat")
def resent_write(without):
    g = Request(without)
    g.write(RESENDABLE, 1)
    g.begin_term(2)
    g.write(RESENDABLE, 2)
    return g, at_most_once(g.s)


@examples.counterexample("snapshots hold the table")
def snapshot_without_outcomes(without):
    g = Request(without)
    g.write(FAILFAST, 1)
    g.begin_term(2)
    g.catch_up(FOLLOWER)
    g.deny(FAILFAST, FOLLOWER, 1)
    return g, not_applied_is_true(g.s, FAILFAST)


@examples.counterexample("an ID below the floor has expired")
def forgotten_outcome(without):
    g = Request(without)
    g.write(FAILFAST, 1)
    g.begin_entry(2, 2 * NOW, NOW + 1)
    g.forget(HEAD)
    g.say_term_closed(HEAD, 1)
    return g, term_closed_is_true(g.s, 1)


@examples.counterexample("an ID below the mark has expired")
def late_copy_of_a_plain_write(without):
    g = Request(without, brief=True)
    g.write(RESENDABLE, 1)
    g.move_mark(NOW + 1)
    g.forget(HEAD)
    g.begin_term(2)
    g.write(RESENDABLE, 2)
    return g, at_most_once(g.s)


@examples.counterexample("a write's priority never rises")
def refused_delete_finds_a_key(without):
    g = Request(without)
    g.propose(RESENDABLE, 1)
    g.refuse_write(1, 0)
    g.say_no_room(HEAD)
    g.conclude_cancelled(RESENDABLE)
    g.change_keys(2)
    g.write(FAILFAST, 1)
    return g, not_applied_is_true(g.s, RESENDABLE)


@examples.counterexample("a recovery fences off lost IDs")
def lost_write_is_denied(without):
    g = Request(without)
    g.write(FAILFAST, 1)
    g.recover_with_loss(FOLLOWER, 100, NOW)
    g.say_term_closed(HEAD, 1)
    return g, term_closed_is_true(g.s, 1)


@examples.counterexample("an ID that is ahead is refused")
def lost_write_above_the_fence(without):
    g = Request(without, date=NOW + 2 * MAX_LEAD)
    g.write(PART, 1)
    g.recover_with_loss(FOLLOWER, 100, NOW)
    g.say_term_closed(HEAD, 1)
    return g, term_closed_is_true(g.s, 1)


@examples.counterexample("an ID is valid before it is forwarded")
def write_passes_without_an_outcome(without):
    g = Request(without, date=NOW + 2 * MAX_LEAD)
    g.propose(RESENDABLE, 1)
    return g, forwarded_id_is_never_ahead(g.s, RESENDABLE, 1)


@examples.counterexample("a recovery notes its first term")
def lost_write_of_a_fast_site(without):
    fast = NOW + 2 * MAX_LEAD
    g = Request(without, date=fast, since=1)
    g.begin_entry(1, fast, 0)
    g.write(RESENDABLE, 1)
    g.recover_with_loss(FOLLOWER, 100, NOW)
    g.begin_entry(101, fast, 0)
    g.write(RESENDABLE, 101)
    return g, at_most_once(g.s)


@examples.counterexample("the lead never grows")
def lost_write_above_a_narrow_fence(without):
    date = NOW + 2 * MAX_LEAD
    g = Request(without, date=date)
    g.narrow_lead(NOW + MAX_LEAD, MAX_LEAD - 1_000)
    g.catch_up(FOLLOWER)
    g.narrow_lead(NOW + MAX_LEAD, 0)
    g.write(RESENDABLE, 1)
    g.recover_with_loss(FOLLOWER, 100, NOW + MAX_LEAD)
    g.begin_entry(101, date, 0)
    g.write(RESENDABLE, 101)
    return g, at_most_once(g.s)


@examples.counterexample("the lead shrinks no faster than time passes")
def forwarded_write_is_ahead_again(without):
    g = Request(without, date=NOW + MAX_LEAD)
    g.propose(RESENDABLE, 1)
    g.narrow_lead(NOW, 1)
    return g, forwarded_id_is_never_ahead(g.s, RESENDABLE, 1)


@examples.tour
def tour(without):
    g = Request(without)
    g.refuse_unsent(UNSENT)
    g.propose(FAILFAST, 1)
    g.begin_term(2)
    g.deny(FAILFAST, HEAD, 1)
    g.write(CANCEL, 2)
    g.say_outcome(HEAD)
    g.conclude_cancelled(CANCEL)
    g.refuse_write(2, 1)
    g.change_keys(0)
    g.say_no_room(HEAD)
    g.move_mark(NOW + 1)
    g.narrow_lead(NOW + 2, 1)
    g.begin_entry(2, 2 * NOW, NOW + 1)
    g.forget(HEAD)
    g.recover_with_loss(FOLLOWER, 100, 2 * NOW)
    return g
