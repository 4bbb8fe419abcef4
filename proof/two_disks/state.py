"""The state of a group of five in which two disks may be lost at once.

It extends the rejoin model. The members are fixed. The grace period has no length here. A start is
overdue if some candidate or leader goes on without one of the voters, a grace period or more after hearing of it.
The fault model says that neither of two lost disks has such a start: all five answer in time.
Any other start may be overdue, so the wait may have run out long before the disks were lost.
A blank start is known to have forgotten. If either lost disk is blank, nobody need answer in time.
"""

from z3 import And, BoolRef, Not

import rejoin.state
from logic import Variable, at_least


class State(rejoin.state.State):
    lost_at_barrier = Variable(False, keys=2)  # ghost, by leader and replica: lost, when latest_barrier was chosen
    hidden_at_barrier = Variable(False, keys=2)  # likewise: lost, and not blank
    blank = Variable(False, keys=1)  # Doubt.Blank without OldCopy, by the time of a start; fixed in advance and arbitrary
    overdue = Variable(False, keys=1)  # by the time of a start; fixed in advance and arbitrary

    def __init__(self, without=None):
        super().__init__(5, without)

    def initial(self):
        s = super().initial()
        anything = self.arbitrary()
        s.overdue, s.blank = anything.overdue, anything.blank
        return s

    def _quorum(self, config, agrees, by):
        return at_least((5 + by + 1) // 2, [agrees(r) for r in self.replicas])

    def hides_loss(self, r: int) -> BoolRef:
        """Says that r has started from an old copy, and passes for a voter that has only restarted."""
        return And(self.lost[r], Not(self.blank[self.start[r]]))

    def two(self, holds):
        """Says that holds is true of two replicas, or more."""
        return at_least(2, [holds(r) for r in self.replicas])

    def three(self, holds):
        return at_least(3, [holds(r) for r in self.replicas])
