"""The state of a group in which an empty node takes the place of one that is only paused.

It extends the rejoin model. The old process and the new one are two of that model's replicas, each with
its own disk and memory. But they share a replica ID, so a quorum counts one voter if either is in it.
The members are fixed, and one node is replaced once.
"""

from z3 import And, Not, Or

import rejoin.state
from logic import Variable, at_least
from rejoin.state import NONE

OLD, NEW = 0, 1
FROM_THE_START = 1  # a time before every candidacy


class State(rejoin.state.State):
    informed = Variable(False, keys=1)  # by replica: its disk has the new incarnation
    informed_at = Variable(0, keys=1)  # by candidacy: when it heard of the new incarnation, or 0

    # Ghost: the leader of the earliest term to make a barrier safe that it chose when informed.
    replacer = Variable(NONE)

    def __init__(self, voters, without=None):
        super().__init__(voters + 1, without)
        self.others = self.replicas[2:]

    def initial(self):
        s = super().initial()
        s.destroyed[NEW] = s.lost[NEW] = True  # so it first runs by the action lose_disk
        return s

    def _quorum(self, config, agrees, by):
        ayes = [Or(agrees(OLD), agrees(NEW))] + [agrees(r) for r in self.others]
        return at_least((len(ayes) + by + 1) // 2, ayes)

    def may_vote_for(self, b, r):
        may_vote = super().may_vote_for(b, r)
        if r == OLD:
            return And(may_vote, Not(self.began_informed(b)))
        return And(may_vote, super().may_vote_for(b, OLD)) if r == NEW else may_vote

    def may_seek(self, leader, r):
        is_current = {OLD: self.informed_at[leader] == 0, NEW: self.informed_at[leader] > 0}.get(r, True)
        return And(super().may_seek(leader, r), is_current)

    def began_informed(self, c):
        return self.informed_at[c] == FROM_THE_START

    def was_informed_by(self, leader, index):
        """Says that the leader knew of the new incarnation when it appended the entry at index."""
        return And(0 < self.informed_at[leader], self.informed_at[leader] <= index)
