"""The state of a group of five in which two disks may be lost at once.

It extends the rejoin model. The members are fixed. The grace period has no length here. In its place is
what it is meant to achieve: a cold quorum with two lost disks in it has all five voters.
"""

import rejoin.state
from logic import Variable, at_least


class State(rejoin.state.State):
    lost_at_barrier = Variable(False, keys=2)  # ghost, by leader and replica: lost, when latest_barrier was chosen

    def __init__(self, without=None):
        super().__init__(5, without)

    def _outnumber(self, config, agrees, by):
        return at_least((5 + by + 1) // 2, [agrees(r) for r in self.replicas])

    def two(self, holds):
        """Says that holds is true of two replicas, or more."""
        return at_least(2, [holds(r) for r in self.replicas])

    def three(self, holds):
        return at_least(3, [holds(r) for r in self.replicas])
