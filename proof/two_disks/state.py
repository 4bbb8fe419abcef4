"""The state of a group of five in which two disks may be lost at once.

It extends the rejoin model. The members are fixed. The grace period has no length here. A start is
overdue if some candidate or leader goes on without one of the voters, a grace period or more after hearing of it.
The fault model says that neither of two lost disks has such a start: all five answer in time.
Any other start may be overdue, so the wait may have run out long before the disks were lost.
"""

import rejoin.state
from logic import Variable, at_least


class State(rejoin.state.State):
    lost_at_barrier = Variable(False, keys=2)  # ghost, by leader and replica: lost, when latest_barrier was chosen
    overdue = Variable(False, keys=1)  # by the time of a start; fixed in advance and arbitrary

    def __init__(self, without=None):
        super().__init__(5, without)

    def initial(self):
        s = super().initial()
        s.overdue = self.arbitrary().overdue
        return s

    def _outnumber(self, config, agrees, by):
        return at_least((5 + by + 1) // 2, [agrees(r) for r in self.replicas])

    def two(self, holds):
        """Says that holds is true of two replicas, or more."""
        return at_least(2, [holds(r) for r in self.replicas])

    def three(self, holds):
        return at_least(3, [holds(r) for r in self.replicas])
