"""The proofs need the same instances as those of the rejoin model."""

from rejoin.model import Rejoin
from two_disks import actions, invariants
from two_disks.state import State


class TwoDisks(Rejoin):
    actions, assumptions, invariants = actions.action, (), invariants.invariant

    def __init__(self, without=None):
        self.name = "two_disks"
        self.state = State(without)
