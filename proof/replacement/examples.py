"""For each rule about incarnations, a run that breaks a promise without it."""

import runs
from logic import Table, choose
from rejoin.group import Group
from rejoin.invariants import one_leader_a_term
from rejoin.lemmas import leader_completeness
from replacement.model import Replacement
from replacement.state import NEW, OLD

examples = runs.Examples("replacement")

B, C, D, E = range(2, 6)


class Five(Group):
    """A run of five voters, led by B, in which OLD's node has just been replaced."""

    def __init__(self, without):
        super().__init__(Replacement(5, without), (OLD, B, C, D, E))
        self.s.node = Table(lambda r: choose(r == NEW, OLD, r))
        self.leader = self.found(B)
        self.wipe(NEW)

    def begin_campaign(self, candidate, term, parent):
        self.campaign(self.s.last[candidate].term, self.s.last[candidate].index, term, parent)

    def rejoin_new_process(self):
        self.learn(self.leader)
        self.rejoin_warm(self.leader, NEW, B, C, D)


@examples.counterexample("the old process is ignored")
def old_process_votes(without):
    """Only the new process stands between a write and a candidate that lacks it."""
    g = Five(without)
    g.rejoin_new_process()
    g.write(g.leader, NEW, B, C)
    rival = g.elect(D, 2, OLD, D, E)
    return g, leader_completeness(g.s, g.leader, rival)


@examples.counterexample("entries carry incarnations")
def both_processes_vote(without):
    g = Five(without)
    g.rejoin_new_process()
    first, second = g.elect(B, 2, NEW, B, C), g.elect(D, 2, OLD, D, E)
    return g, one_leader_a_term(g.s, first, second)


def witness_votes_with_old_process(without, learns):
    """D only witnesses the new process's barrier. Then C loses its disk, and E needs one more vote."""
    g = Five(without)
    before = g.s
    g.restart(D)
    g.learn(g.leader)
    g.commit(g.leader, g.rejoin_cold(g.leader, holders=(NEW, B, C), witnesses=[D]))
    g.roll_back(C, before)
    rival = g.run_for(E, 2, OLD, C, E)
    if learns:
        g.learn(rival)
    g.grant_vote(D, rival)
    g.win_cold(rival)
    return g, leader_completeness(g.s, g.leader, rival)


@examples.counterexample("witnesses store incarnations")
def witness_forgets(without):
    return witness_votes_with_old_process(without, learns=False)


@examples.counterexample("votes carry incarnations")
def witness_does_not_tell(without):
    return witness_votes_with_old_process(without, learns=False)


@examples.counterexample("the old process's vote is discarded")
def candidate_learns_too_late(without):
    return witness_votes_with_old_process(without, learns=True)


@examples.tour
def tour(without):
    """The old process still counts until the leader hears of the new one, which then rejoins and votes."""
    g = Five(without)
    leader, began = g.leader, g.now() - 1
    for r in OLD, B, C:
        g.answer_round(r, leader, began)
    g.confirm_round(leader, began)
    g.write(leader, OLD, B, C)
    g.restart(D)
    g.vouch(D)
    g.learn(leader)
    g.knock_late(leader)
    g.commit(leader, g.rejoin_cold(leader, holders=(NEW, B, C), witnesses=[D]))
    g.write_tombstone(OLD)
    last = g.s.last[C]
    g.receive_entries(D, last.term, last.index)
    g.install_snapshot(D, last.term, last.index)
    g.take_tail(E, last.term, last.index)
    g.replicate(leader, B)
    g.enter_term(B, 2)
    g.elect(C, 2, NEW, C, E)
    g.truncate(B, last.term, last.index)
    return g
