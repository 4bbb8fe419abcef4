"""The state of one sync mark, of the folder that is now at its path, and of one replica in that.

A log is known by the number of its batches. Any folder may be put in place between two runs.
"""

import logic
from logic import Variable

NONE = 0  # in place of a chain


class State(logic.State):
    # The mark.
    mark_chain = Variable(NONE)
    mark_end = Variable(0)
    has_proof = Variable(False)

    # The folder.
    chain = Variable(NONE)
    end = Variable(0)

    # The process.
    running = Variable(False)
    trusted = Variable(False)

    # Ghosts.
    chains = Variable(0)  # how many have begun; they are random, and do not repeat
    spoken = Variable(0)  # the furthest batch on which a vote or an acknowledgement of the last run could rest
    is_lost = Variable(True)  # a run has begun on another folder than the last one left, and the replica has not been trusted since
