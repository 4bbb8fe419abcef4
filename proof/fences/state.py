"""The state of five voters. One, the mover, runs from any copy of its folder, each beside a mark of its own.

A chain is the runs that go on with one mark, and is named by the time at which it began. The sync_mark model
shows that a chain forgets nothing of itself. As in the rejoin model, an entry's index is the time of its append.
Only the fence for the mover is kept, which is Fences.Of. It may be the mover's own, or one for all.
"""

from typing import Any

import logic
from logic import Variable

PEERS = range(4)
MAJORITY = 3


class State(logic.State):
    now = Variable(2)

    # The mover.
    chain = Variable(0)
    trusted_at = Variable(0, keys=1)  # by chain: Proof.trusted
    barrier = Variable(0)  # the fence of its present start, or 0

    # By peer.
    fence = Variable(1, keys=1)
    has_rejoined = Variable(True, keys=1)  # since it last lost its mark; it is trusted, or may have a proof
    voted_at = Variable(0, keys=1)  # when it last helped to elect a leader

    leaders_fence = Variable(1)  # as the latest leader knows it

    # Ghosts.
    backs = Variable(False, keys=1)  # by peer: it has held or witnessed barrier
    backed_counted = Variable(True, keys=1)  # likewise for counted_at
    counted_chain = Variable(0)  # the last that a quorum has counted
    counted_at = Variable(1)  # the fence by which it did
    was_fooled = Variable(False)  # a bare majority has counted the proof of another chain

    def end_step(self) -> None:
        now: Any = self.now
        self.now = now + 1
