"""For each condition under which two lost disks are safe, a run that breaks a promise without it."""

from z3 import BoolRef

import runs
from logic import Table
from rejoin.group import Group
from rejoin.lemmas import leader_completeness
from two_disks.model import TwoDisks

examples = runs.Examples("two_disks")

A, B, C, D, E = FIVE = range(5)


class Five(Group):
    """A run of five voters that are all trusted, and are led by A."""

    def __init__(self, without):
        super().__init__(TwoDisks(without), FIVE)
        self.s.overdue = Table(lambda start: False)
        self.s.blank = Table(lambda start: False)
        self.leader = self.found(A)

    def wait_out(self, *replicas):
        """Has the grace period run out for the present starts of replicas, which must not be lost disks."""
        for r in replicas:
            self.s.overdue[self.s.start[r]] = True

    def begin_campaign(self, candidate, term, parent):
        self.campaign(self.s.last[candidate].term, self.s.last[candidate].index, term, parent)

    def cut_power(self):
        for r in FIVE:
            self.restart(r)

    def forget_a_write(self, *forgetful):
        """A, B and C commit a write, and some of them start from disks that lack it."""
        before = self.s
        self.write(self.leader, A, B, C)
        for r in forgetful:
            self.roll_back(r, before)


@examples.counterexample("two lost disks")
def three_old_disks(without):
    g = Five(without)
    g.forget_a_write(A, B, C)
    rival = g.elect_cold(D, 2, *FIVE)
    return g, leader_completeness(g.s, g.leader, rival)


@examples.counterexample("all five answer within the grace period")
def last_copy_is_not_heard(without):
    g = Five(without)
    g.s.overdue = Table(lambda start: True)
    g.forget_a_write(B, C)
    rival = g.elect_cold(D, 2, B, C, D, E)
    return g, leader_completeness(g.s, g.leader, rival)


@examples.counterexample("a blank voter does not end the wait")
def empty_disk_beside_an_old_copy(without: str) -> tuple[Five, BoolRef]:
    g = Five(without)
    g.forget_a_write(B)
    g.s.overdue = Table(lambda start: True)
    g.s.blank[g.now()] = True
    g.wipe(C)
    rival = g.elect_cold(D, 2, B, C, D, E)
    return g, leader_completeness(g.s, g.leader, rival)


@examples.counterexample("a candidate's wait speaks for one recent start")
def candidate_waited_before_the_loss(without):
    """D waits out the grace period, and is paused. Then a write commits, and two of its three disks forget it."""
    g = Five(without)
    for r in D, E:
        g.restart(r)
    g.wait_out(D, E)
    g.forget_a_write(B, C)
    rival = g.elect_cold(D, 2, B, C, D, E)
    return g, leader_completeness(g.s, g.leader, rival)


@examples.counterexample("a leader's wait speaks for one recent start")
def leader_waited_before_the_loss(without):
    """Four elect D after the grace period, and it is paused. A, B and C go on. B and C forget that, and back D with E."""
    g = Five(without)
    for r in D, E:
        g.restart(r)
    g.wait_out(D, E)
    paused = g.elect_cold(D, 2, B, C, D, E)
    before = g.s
    leader = g.elect(A, 3, A, B, C)
    g.write(leader, A, B, C)
    for r in B, C:
        g.roll_back(r, before)
    g.commit(paused, g.rejoin_cold(paused, holders=(B, C, D, E)))
    return g, leader_completeness(g.s, paused, leader)


@examples.counterexample("a unanimous election does not end the wait for backers")
def paused_after_a_unanimous_election(without):
    """All five elect A, which is paused. A late admission lets B, D and E go on. B and D forget that, and back A with C."""
    g = Five(without)
    g.restart(B)
    g.knock(B, g.leader)
    g.write(g.leader, *FIVE)
    g.admit(B, g.leader)
    for r in A, C:
        g.restart(r)
    paused = g.elect_cold(A, 2, *FIVE)
    before = g.s
    g.become_trusted(B)
    leader = g.elect(E, 3, B, D, E)
    g.write(leader, B, D, E)
    for r in B, D:
        g.roll_back(r, before)
    g.commit(paused, g.rejoin_cold(paused, holders=(A, B, C, D)))
    return g, leader_completeness(g.s, paused, leader)


@examples.counterexample("new starts do not inherit the backing of an election")
def two_electors_start_again(without):
    """All five elect A and witness, and it is paused. An operator lets B, C and E go on. B and C forget that, and back A with D.

    A sees just what it would see if E had crashed after the recount, and B and C had merely restarted.
    """
    g = Five(without)
    g.cut_power()
    paused = g.elect_witnessed(A, 2, *FIVE)
    before = g.s
    for r in B, C, E:
        g.vouch(r)
    leader = g.elect_cold(E, 3, B, C, E)
    g.commit(leader, g.rejoin_cold(leader, holders=(B, C, E)))
    for r in B, C:
        g.roll_back(r, before)
    g.commit(paused, g.rejoin_cold(paused, holders=(A, B, C, D)))
    return g, leader_completeness(g.s, paused, leader)


@examples.tour
def tour(without):
    """After a power cut two disks are lost. All five elect A, and only three are heard of again until they commit."""
    g = Five(without)
    g.forget_a_write(B, C)
    g.cut_power()
    leader = g.elect_witnessed(A, 2, *FIVE)
    g.commit(leader, g.rejoin_at_first_barrier(leader, A, B, C))
    g.knock_late(leader)
    g.vouch(D)
    g.knock(D, leader)
    g.witness(leader, D)
    last = g.s.last[A]
    g.receive_entries(D, last.term, last.index)
    g.install_snapshot(D, last.term, last.index)
    g.replicate(leader, A)
    last = g.s.last[A]
    g.take_tail(B, last.term, last.index)
    g.replicate(leader, D)
    began = g.now() - 1
    for r in A, B, C:
        g.answer_round(r, leader, began)
    g.confirm_round(leader, began)
    g.elect(A, 3, A, B, C)
    g.enter_term(D, 3)
    g.truncate(D, last.term, last.index)
    return g
